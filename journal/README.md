# Journal

Each file in this directory records one design decision or measurement. [bugs](bugs) has a file for each bug, with the names of its tests, and [testers](testers) has the reports of the model testers.

The reproduction scripts that these files name are under `test/reproductions` in commit b99bb6da. In a checkout of that commit,
`test/reproductions/run.sh SCRIPT`, run as root, exits 1 if the bug occurs, and `CONTROL=1` omits its trigger.
