# A model tester of catalog-fixes

No find, in a short test at 0f3b8565. The scripts are in `test/reproductions/catalog-fixes`. The build before the fixes was not run.

## Tried without a find

- **233fa42f (interrupted admin commands), run.** Each of the 11 cases of `check-interrupted-command.py` passed once. They include a setting that keeps its value,
  a `cancel` with nothing to cancel, a restart of all coordinators, and 400 further commands before the gateway continues.
- **cc01047b (lease IDs after an import), run.** `check-imported-leases.py`: a new lease works, etcd's lease ID is refused, and an undo restores an imported key with a lease.
  It does not check that the import kept its history, and sends no ungranted ID with a valid checksum, so it does not test the record itself.
- **65673ec5 (catalog client), only read.**

## Leads

The first two showed once each. `docs/operations.md` allows them, since the commands name different objects.

- An interrupted `node drain 7` applies after a later `shard add --nodes 5,6,7`, and moves the new shard to nodes 4, 5 and 6.
  The changelog's "an interrupted admin command no longer reverts a later one" lacks the restriction to the same object.
- An interrupted `rule reserve events --shards 3` applies after a later `move secrets --to 3`. The pin stays.
- By reading: `pollHeader` takes the last reply with a leader, even one of a lower term, so a stale source may delay the change to the successor.
- By reading: a suspended client repeats its superseded command when it continues, and overwrites the later one.
- Not tried: an interrupted command across a catalog recovery or the activation of format 5, and lease IDs after an aborted restore.
