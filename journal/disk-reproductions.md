# The reproductions of the disk bugs, run again

The scripts of F23 to F32, J2 and J21 ran once each on 52eca64, on a machine with a load average of up to 190. All 12 exited 0, as did 11 controls.
The control of F25 exceeded the 25 s of its final read, and exited 0 in a second run.

Those of F23 to F30 and F32 also ran on sparse ext4 disks of 100 GiB with 2.3 to 3.5 GiB free, after the fixes of J2 and J23. F23 and F25 had 1.2 and 1.3 GiB
left for the copy. The last run of each script and control exited 0.

| Earlier run on 100 GiB | Cause |
|---|---|
| F23, exit 2 | The disk was too small for the script's data and the log. |
| F30, exit 2 and exit 1 | The script mounted one disk twice. Then the finished copy left the disk nearly full, which is not safe. |
| Controls of F23, F24 and F30 | They ran together, and filled the file system that held the sparse images. |
| F32, exit 2: no repair within 60 s | Unknown. Other tests exhausted the memory limit at that time. Two later runs exited 0. |

F31 and J21 ran on such disks at 10cbbfa, once for each cell, and all eight runs exited 0. Each node had its own disk, filled with `fallocate`, and in J21 a second one for its databases.
Only the harnesses' setup of the disks was changed.

| Script | 2.5 GiB free | 3.5 GiB free |
|---|---|---|
| F31 | Shard 4 was repaired beside three stuck copies | The same |
| Its control | All four copies ended | The same |
| J21: the longest time without a write, of at most 11 s | 5.3 s | 4.6 s |
| Its control, with pauses of 1 s | 1.0 s | 1.1 s |

The run of F27 showed [N262](bugs/N262-stalled-shard-fills-nearly-full-disk.md).

For J23, a follower that wrote 8 MiB/s copied 280 MB under about 10 MiB/s of updates, from a leader with a disk of 800 MiB. In three runs its second snapshot was
the last, and no acknowledged write was lost. In two of them, one batch of 40 MiB of updates took 26 to 30 s instead of 4 to 10 s. Its database stayed slower than the updates, so status kept reporting it as lagging.
