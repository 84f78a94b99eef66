# Review of the cap on the lengthened tick

A model that wrote none of the code read 261c917f, and the encodings that changed between 495467d5 and b009b457.
The commits of that range were not kept: 8e25be86 has the tree of b009b457, and the journal's other hashes from that range name its steps.

| Subject | Verdict |
|---|---|
| Safety | The cap only lowers the time for which a node collects requests. No answer depends on it. |
| Bounds | It lies below the former maxima, so a heartbeat waits no longer than before. A count of zero clients turns the lengthening off, which is the behaviour of v0.6.0. |
| A falling count of clients | The interval stays above the new cap until the next run of late allocations, or decays within 2 s. Harmless. |
| Intervals above the window of 50 ms | Members then miss some clients in each window, so 80 gateways settle a little below 64 ms. Not measured. |
| Encodings | **Two fields changed the released format 6:** [N600](bugs/N600-new-fields-in-a-released-format.md). |
