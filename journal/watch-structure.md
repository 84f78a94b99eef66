# Separating the merge of events from overload policy

`topic` mixed the order of events with three flags of overload policy, and four byte counters stood beside `flowcontrol.Budget`.
Package `merge` now only orders events, `topicState` has one transition function, and `admission` is a type. Seeds 1 to 60 kept their trace hashes.

Three states were the first guess. A deferred topic remembers a suspension, so equal behaviour needs four.

All four counters first had one parent budget. `BenchmarkDelivery`, in ns, from three alternating runs on a busy machine:

| Case | Before | One parent |
|---|---|---|
| 1 | 17,872; 18,164; 13,369 | 21,786; 21,784; 20,567 |
| 2 | 53,124; 56,690; 46,484 | 65,524; 60,981; 57,229 |
| 3 | 3,124; 3,193; 4,118 | 3,928; 4,127; 3,538 |
| 4 | 7,116; 6,686; 7,430 | 9,044; 8,213; 6,903 |

Each response charges and queries the budget of unread responses through all its ancestors, so that budget is a root again. The gain of that step is not measured.
