#!/usr/bin/env python3
"""Compares four ways to raise a claim's fee when the estimate is too low.

Blocks take any claim that pays the clearing rate, which is a fixed multiple of the estimate.
Each cell is the fee paid over the least that would have confirmed, or "late".
"""

from collections.abc import Callable

ESTIMATE = 2.0  # sat/vB
CEILING = 1_000_000 / 2 / 250  # half of a 1,000,000 sat stake, for 250 vB

Policy = Callable[[float, int], float]  # (last rate, blocks left) -> next rate

POLICIES: dict[str, Policy] = {
    "estimate only": lambda last, left: last,
    "25% a block": lambda last, left: last * 1.25,
    "linear to the ceiling": lambda last, left: last + (CEILING - last) / max(left, 1),
    "geometric to the ceiling": lambda last, left: last * min((CEILING / last) ** (1 / max(left, 1)), 2),
}


def outcome(policy: Policy, error: float, deadline: int) -> str:
    rate = ESTIMATE
    for mined in range(1, deadline + 1):
        if rate >= ESTIMATE * error:
            return f"{rate / (ESTIMATE * error):.1f}× in {mined}"
        rate = min(policy(rate, deadline - mined), CEILING)
    return "late"


def main() -> None:
    cases = [(error, deadline) for deadline in (8, 72) for error in (1.1, 5, 30, 300)]
    print("| Blocks to the deadline, estimate too low by | " + " | ".join(POLICIES) + " |")
    print("|---" * (len(POLICIES) + 1) + "|")
    for error, deadline in cases:
        cells = (outcome(policy, error, deadline) for policy in POLICIES.values())
        print(f"| {deadline}, {error}× | " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main()
