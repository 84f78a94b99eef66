# N841: the Node authorizer takes a short page for the whole list

**Found by** a model tester, in 91f6ae7a. **State:** fixed.

- **How it showed:** with encrypted pods, over 10,001 of them in a namespace and a pause of the store of 4.5 s, a node got 403 for its own pod's Secret, in 3 of 3 runs.
- **Cause:** a slow list with a limit [ends early with a continue token](../selector-storm.md), which `listObjects` ignored.
- **Fix:** it follows the token. It is the only caller of `GetList` outside upstream's registries. The same case then got 200 in 3 of 3 runs.
- **Test:** `TestNodePodsIncludeThoseAfterAShortPage`.
