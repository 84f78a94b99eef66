# Witnesses, voters and placement

A model tester read the fixes of E36 to E42, E44, D1, D2, D4, D16, D22, D24, D53, D81, N644 and N691 to N693, and ran real processes of them beside v0.5.0 and v0.6.0.
The runs began at 69129f03. Later ones had the fixes of N692 and N693, and the last two mixed runs those of N751 and N752.

## Finds

| Bug | Rerun after its fix |
|---|---|
| [N751](../bugs/N751-renewed-reader-refused-by-v060.md): v0.6.0 refuses a renewed reader certificate | Passes |
| [N752](../bugs/N752-growth-drops-a-crashed-zone.md): added coordinators make the catalog depend on one zone | Passes |
| [N753](../bugs/N753-safe-just-before-a-growth.md): status calls a zone safe just before a growth | Passes with a stop 1.5 s or 2.5 s after the last safe answer. With 5.5 s or 6 s, the cluster still stops, as the fix's limit says. |

## Runs

| Run | Count | Result |
|---|---|---|
| Eight random runs on loop devices, with 3 to 7 voters. Five began on v0.5.0 in format 5, and one on v0.6.0. | 95 restarts on a random release, 55 block-level rollbacks with the other holders down, 25 empty disks, 29 replaced storage nodes, 7 pairs of such replacements without one coordinator, 38 additions or drains of a coordinator, 19 power losses, 69 stops after "safe" | None of 1,766 sequential writes was lost, and no stop stalled the cluster |
| Power loss of all nodes during the drain of a voter, often with another voter paused | 150 | Each cluster served again without an operator |
| `recover catalog` with 4, 5 and 7 coordinators, mixed releases, then a zone's stop and a power loss | 14 | No loss, and 3 or 6 voters |
| A recorded load with five coordinators, drains, faults and an upgrade from v0.5.0 | 106,274 ordered responses | Only three pinned reads that failed as compacted before the upgrade was finished, like [D90](../bugs/D90-previous-gateway-refuses-reads-in-a-range-delete.md) |
| Random placement commands without `--allow-unsafe-split` | 746, of which 142 were refused for dividing a type | No divided type. Types that v0.6.0 had divided were reported, and joined after `rule clear`. |
| Admin calls of the three releases, held for about 40 s | 3 of killed clients, 3 of paused ones | The former had no effect, and the latter succeeded |
| The state of E36 under v0.6.0, then an upgrade | 1 | Writes stalled after the second coordinator's upgrade, and resumed after the third's |
| Status without a catalog leader | 5 layouts and faults | Four name the cause |
| `compact R` and `defrag` | 2 | Reads at R work. A watch from R expires, which is N701. |

The simulated power losses keep unsynced data. The random runs had one sequential client.

## Verdicts from reading

| Change | Verdict |
|---|---|
| Retirement of the storage witnesses (E36, E37, D2) | No flaw found. A check by v0.5.0 on a listed snapshot meets a coordinator that has the retiring LSN. |
| The rule for voters (E38) | The result is right. The step through four voters caused N752 and N753. |
| Boot records and replaced witnesses (D4, D81, N691 to N693) | No flaw found. v0.4.0 was not run. |
| Recovery in format 5 (D1) | No flaw found. Spares and storage nodes went back to v0.5.0. |
| Expiry of admin calls (D16) | No flaw found within its stated limits |
| Reader certificates (D24) | N751. v0.6.0 still refuses the reader certificate of a new directory. |
| Elections, withdrawals, penalties and the import's fence (E39, E40, E42, N644) | No flaw found. They had no run of their own. |

## Leads

- With all roles on three nodes and two of them killed, the last gateway refuses the connection, so status gives only a transport error and not the text of D53.
- The text of D53 counts witnesses, not voters. With a new voter that is no witness yet, it says that a majority answers, and blames the network.
- Only an upgraded catalog leader checks the storage witnesses for `--wait-until-safe`. `docs/operations.md` promises the check without that condition. Not run.
- A retired coordinator that goes back to v0.5.0 keeps the highest adopted epoch, so it ignores every later override. By reading, that costs only availability.
- Not run: the balancer under load beside indivisible types, D22's certificate check, D80, N601, and etcd 3.4.
