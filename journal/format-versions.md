# Format versions

## Problem

In v0.2.0 one could exchange two fields of a log entry and pass every test. The handshake required wire format 2 exactly and the
decoder refused trailing bytes, so any new field ended the documented upgrade of one node at a time.

## Which version a message has

| Option | Verdict |
|---|---|
| The highest version common to a connection's ends | Messages are encoded before the connection exists, and queue during the dial. Log entries would need a second mechanism. |
| Dial with a new hello, and again with the old one after a refusal | A warning on every old node for every connection. |
| Optional trailing fields | Work only at the end of the outermost type, not in a list element. |
| **Each encoding states its version, and senders use the active one** | Chosen. It costs 2 bytes per message, and the same codec serves disks. |

Version 2 has no room for a version number. Its encodings all start with a minimal varint, so a padded varint is an unambiguous prefix.
While version 2 is active, hellos equal the old ones. Later ones state the range from the active version to the program's newest.

A stored value takes the lowest version that holds it, not the active one: replicas learn of an activation at different times,
and must store the same bytes. A received message raises the recipient's active version. Otherwise a follower could receive a new entry,
win an election and send the entry on before its catalog copy had caught up.

## Activation

The first idea was a `max_version` field in each node's catalog record. It is unsafe: a v0.2.0 replica drops unknown JSON fields, so after its
upgrade it would refuse the activation that the other replicas apply. The command therefore carries the nodes' answers, and the state machine
checks that they cover every registered node.

Immediate activation leaves no way back for the last node. Manual activation would leave clusters that follow the released procedure in
version 2 for good. So it is automatic after ten minutes, with a command to hasten it and a flag to hold it. The flag is not in the
cluster file, which v0.2.0 parses strictly.

## Golden bytes

Reflection gives every field a distinct value, and booleans a binary code over several values. A file holds the bytes and the fields that they
decode to. Samples written per type were rejected, because a forgotten field stays zero and passes.

## Wrong guesses

- The reply to `kshard backup` contains the catalog's state, so the activation made it a version 3 value that the v0.2.0 command could not read.
  That JSON is now marked as extensible.
- The simulation first restarted the upgraded gateway during the faults, which lost the requests of an exclusive fault.

## Retiring version 2

With version 4, the program runs in version 3 at least, and the branches for running beside v0.2.0 are gone. It still decodes version 2: stored
entries have it, and a v0.3.0 node without data sends its first hellos and messages in it.

A v0.3.0 cluster may not have activated version 3 yet. Any message in version 3 would raise its nodes to that version and mark their disks.

| Option for a new node in such a cluster | Result |
|---|---|
| Refuse a disk in version 2 | The data of v0.1.0 and v0.2.0 would not open. |
| Join | A remaining v0.2.0 node is cut off, and no node can go back. |
| Refuse every hello in version 2 | A restarted v0.3.0 gateway sends one in a cluster of version 3 too, and would never join. |
| Refuse it only while the node itself has no evidence of version 3 | Chosen. The node logs the remedy, and no disk changes its version. |

Two new nodes are evidence to each other, which is what lets a cluster that was stopped whole start. An operator who ignores the first refusal
and upgrades a second node therefore gets the second option. The first attempt also counted a node's messages to itself, so that one coordinator
sufficed; `test/upgrade` found that.
