"""Run a step in the background, for tools that limit the duration of a command."""

import argparse
import os
import sys
import time
import traceback
from collections.abc import Callable
from pathlib import Path

RUNNING_STATUS = 75  # EX_TEMPFAIL


def get_log_path(arguments: argparse.Namespace) -> Path:
    """Return the output file of the step arguments.name. Its exit status is in the same path with `.status`."""
    return Path(arguments.output_directory, f"{arguments.name}.log")


def start_step(arguments: argparse.Namespace, run_step: Callable[[], int]) -> int:
    """Call run_step in a detached process. Fail if arguments.name was used before."""
    log_path = get_log_path(arguments)
    with log_path.open("xb") as log, Path(os.devnull).open("rb") as empty_input:
        if os.fork():
            return 0
        os.setsid()
        for descriptor, file in enumerate((empty_input, log, log)):
            os.dup2(file.fileno(), descriptor)
    try:
        status = run_step()
    except (Exception, SystemExit):
        traceback.print_exc()
        status = 1
    sys.stdout.flush()
    log_path.with_suffix(".partial").write_text(str(status))
    log_path.with_suffix(".partial").rename(log_path.with_suffix(".status"))
    return status


def wait_for_step(arguments: argparse.Namespace) -> int:
    """Print the step's output, and return its exit status, or RUNNING_STATUS after arguments.timeout seconds."""
    log_path = get_log_path(arguments)
    status_path, deadline = log_path.with_suffix(".status"), time.monotonic() + arguments.timeout
    if not log_path.exists():
        sys.exit(f"{log_path} does not exist: no step with --name {arguments.name} ran with --background")
    while not status_path.exists() and time.monotonic() < deadline:
        time.sleep(0.5)
    status = int(status_path.read_text()) if status_path.exists() else RUNNING_STATUS
    print(log_path.read_text(), end="")
    return status
