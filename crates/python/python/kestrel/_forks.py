"""A forked process lets go of its parent's connections, so that they end with the parent."""

import os

from ._native import after_fork_in_child, after_fork_in_parent, before_fork


def _let_go() -> None:
    # The numbers stay in use, since the child's copies of the clients still own them.
    for descriptor in after_fork_in_child():
        with open(os.devnull, "rb") as nothing:
            os.dup2(nothing.fileno(), descriptor, inheritable=False)


def watch_forks() -> None:
    os.register_at_fork(
        before=before_fork, after_in_parent=after_fork_in_parent, after_in_child=_let_go
    )
