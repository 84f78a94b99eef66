# F50: the catalog's leader ran no controller

- **Found by:** a model tester of operations.
- **How it showed:** No status, repair or move while a node without the coordinator role led the catalog.
- **Cause:** The controller started only with the role.
- **Fix:** It starts on any node that leads the catalog.
- **Cost:** None.
- **Test:** `TestCatalogLeaderWithoutTheRoleRunsAController` (controller).
