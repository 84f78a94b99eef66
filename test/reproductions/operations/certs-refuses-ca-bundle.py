#!/usr/bin/env python3
"""After step 1 of "Replace the CA", ca.crt has the old and then the new CA certificate.

`kshard certs` must still work in the new directory. CONTROL=1 puts the new one first.
"""

from pathlib import Path

from operator_harness import (
    IS_CONTROL,
    SAMPLE_ROLES,
    Cluster,
    report_result,
    run_command,
)

command = ["kshard", "certs", f"--cluster-file={Cluster(SAMPLE_ROLES).cluster_file}"]
output_directories = ["new", "old"] if IS_CONTROL else ["old", "new"]
for output_directory in output_directories:
    run_command(*command, f"--output-dir={output_directory}", is_quiet=True).check_returncode()
bundle = "".join(Path(directory, "ca.crt").read_text() for directory in output_directories)
Path("new/ca.crt").write_text(bundle)
result = run_command(*command, "--output-dir=new", "--renew")
report_result(result.returncode == 0, "exit status 0", f"exit status {result.returncode}")
