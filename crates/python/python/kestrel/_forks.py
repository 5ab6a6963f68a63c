"""A forked process lets go of its parent's connections, so that they end with the parent."""

import os

from ._native import take_inherited_connections


def _let_go() -> None:
    # The numbers stay in use, since the child's copies of the clients still own them.
    for descriptor in take_inherited_connections():
        with open(os.devnull, "rb") as nothing:
            os.dup2(nothing.fileno(), descriptor, inheritable=False)


def watch_forks() -> None:
    os.register_at_fork(after_in_child=_let_go)
