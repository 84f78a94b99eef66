"""Builds the client of the reproductions of range deletes."""

import os
import subprocess
from pathlib import Path


def build_deletion_client() -> None:
    """Writes it to the directory that run.sh has added to PATH."""
    source_directory = Path(__file__).parent.parent / "range-deletes/deletion-client"
    output_directory = f"{os.environ['TMPDIR']}/bin/"
    subprocess.run(["go", "-C", source_directory, "build", "-buildvcs=false", "-o", output_directory], check=True)
