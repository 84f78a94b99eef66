#!/usr/bin/env python3
"""`certs --renew` runs with an --output-dir that has no CA, as from another working directory.

It must fail or keep the CA. CONTROL=1 passes the original directory.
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
run_command(*command, "--output-dir=pki").check_returncode()
original_authority = Path("pki/ca.crt").read_text()
output_directory = Path("pki" if IS_CONTROL else "other/pki")
result = run_command(*command, f"--output-dir={output_directory}", "--renew")
has_new_authority = result.returncode == 0 and (output_directory / "ca.crt").read_text() != original_authority
report_result(
    not has_new_authority,
    "an error or the same CA",
    f"exit status {result.returncode}, has_new_authority={has_new_authority}",
)
