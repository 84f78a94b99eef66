# J11: empty coordinators formed a second cluster

- **Found by:** the project's earlier reviews; a model tester of limits reproduced it.
- **How it showed:** Three wiped nodes with all roles reported intact keys as absent, while the four nodes with the data were down.
- **Cause:** The founder asked the other nodes, but took silence for an empty disk.
- **Fix:** A cluster is founded only when every configured storage node has answered that it knows none. A database without an owner file, as v0.2.0 wrote them, is refused if its members name another replica of the node.
- **Notes:** A majority of the storage nodes, as the tester proposed, is not enough: three silent nodes of seven can hold a whole shard. Nodes that the founder's cluster file omits cannot be asked. A v0.2.0 database with the same replica ID from another cluster has nothing that tells it apart.
- **Cost:** A new cluster no longer forms after a minute without some of its storage nodes. They must be removed from the cluster file.
- **Test:** `TestFoundingWaitsForAllStorageNodes` (catalog), `TestMisplacedDatabaseWithoutOwnerFileIsRebuilt` (raftgroup).
