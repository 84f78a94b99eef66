# N1002: a slow conversion webhook takes the memory of other types' watch-lists

**Found by** a model tester of the API servers, on kshard-apiserver. **State:** open.

- **How it showed:** 60 watch-lists of 2,000 objects used a webhook that took 0.2 s or 2 s a call. A watch-list of 20 ConfigMaps had no event after 60 s. kube-apiserver took 0.4 s.
- **Cause:** the timeout of [N920](N920-hung-webhook-blocks-other-types.md) starts again with each decoded object, and `shouldYieldTurn` counts only the client's write time. Six flows thus keep the whole budget until their lists end.
- **Not tried:** counting the decoding time in `shouldYieldTurn`. A watcher yields only between groups, and one group of small objects takes many calls, so a fix also needs smaller groups.
- **Test:** the expected failure `TestKnownIssueSlowWebhookBlocksOtherTypes`.
