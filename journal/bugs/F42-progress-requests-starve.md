# Frequent progress requests got no response

**Found by** a model tester of watches.

**Symptom.** With storage 75 ms away, 200 requests at kube-apiserver's rate got none.

**Cause.** A watcher had one target, and each request raised it before the shard had closed it.

**Fix.** A watcher keeps its oldest unanswered target too, and reports when it passes that.

The tester's lead about progress below an earlier header revision is closed too: progress for a whole stream is now compared with each watch's last header.
The model's client checks that, but did not produce the case before the change.

**Cost.** A busy stream gets progress for each watch, instead of one response, somewhat more often. Not measured.

**Test.** `TestProgressRequestsFasterThanTheShardAreAnswered`.
