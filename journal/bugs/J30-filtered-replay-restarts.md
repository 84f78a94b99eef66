# A long filtered replay started again until it expired

**Found by** the project's earlier reviews, by reading.

**Symptom.** An API server discards the events that a selector rejects, so its client learns no new revision. After the client's timeout of 5 to 10 minutes, the replay starts again.

**Cause.** The watch got no bookmark. `bookmark_prefixes`, the documented remedy, did not help: a bookmark waited until the watcher had reached the current revision.

**Fix.** Any watch that is still replaying older changes after `bookmark_interval` gets its position as a bookmark, in each interval and once after the replay.

**Cost.** Clients that did not allow bookmarks see them in a replay of over a minute. A short replay gets none, so a filtered watch that matches nothing for longer than the
retention still relists, as with etcd, unless its type is in `bookmark_prefixes`.

**Test.** `TestLongReplayGetsBookmarks`. It was not run against kube-apiserver.
