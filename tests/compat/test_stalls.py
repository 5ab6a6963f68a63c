"""What the tests wait out, and what they must not."""

import pytest
import stalls


def test_only_a_stall_that_the_test_has_not_caused_is_waited_out() -> None:
    def outcome(*failures: str) -> str:
        return stalls.wait_out(iter(failures).__next__, str)

    stall = "refused: no majority of replicas is reachable"
    with pytest.warns(match="sent again"):
        assert outcome(stall, stall, "") == ""
    assert outcome("the gateway is stopping", "") == "the gateway is stopping"
    stalls.begin_faults()
    assert outcome(stall, "") == stall
