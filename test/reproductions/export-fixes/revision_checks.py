"""Checks the revisions of a successor store."""

from typing import NoReturn

from operator_harness import EtcdClient, report_result, run_command

KEY = "/registry/pods/default/object"


def check_successor(store: EtcdClient, seen_revision: int) -> NoReturn:
    """Requires a write above seen_revision, and the expiry of a watch that resumes from it."""
    new_revision = store.put_key(KEY, "in the successor")
    flags = [f"--rev={seen_revision + 1}", f"--endpoints={store.endpoints}"]
    output = run_command("timeout", 5, "etcdctl", "watch", KEY, *flags).stdout
    report_result(
        new_revision > seen_revision and "compacted" in output,
        f"a revision above {seen_revision}, and an expired watch",
        f"revision {new_revision}, and the output {output!r}",
    )
