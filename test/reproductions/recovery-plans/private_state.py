"""Gives a reproduction its own floor records and boot records. It needs the mount namespace of run.sh."""

import os
import shutil
import subprocess
from pathlib import Path


def isolate_state() -> None:
    if os.getppid() != 1:
        raise RuntimeError("the parent process is not PID 1; use test/reproductions/run.sh")
    os.environ["HOME"] = os.environ["XDG_STATE_HOME"] = os.environ["TMPDIR"]
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", "/dev/shm"], check=True)


def delete_boot_records() -> None:
    """Has the effect of a restart of all machines. It must follow isolate_state."""
    for directory in Path("/dev/shm").glob("kshard-*"):
        shutil.rmtree(directory)
