"""The lab's count of lost payments passes only where the chain accounts for it."""

import closes
import opinion
from record import Json
from test_promises import TRUE, Doctored


def lab_counts(*numbers: int) -> Json:
    cases = [f"payment {number} (at 1.000 s, channel 1 to 2) is lost" for number in numbers]
    return {"measured": {opinion.LOST: float(len(cases))}, "cases": {opinion.LOST: cases}}


class Losses(Doctored):
    def test_one_that_ended_rightly_on_chain_is_accounted_for(self) -> None:
        result = opinion.account_for_losses(TRUE, lab_counts(*closes.endings(TRUE)))
        self.assertGreater(result.examined, 0)
        self.assertEqual((result.breaches, len(result.notes)), ([], result.examined))

    def test_one_between_open_channels_is_not(self) -> None:
        number = min(set(range(len(TRUE.end["payments"]))) - set(closes.endings(TRUE)))
        self.assertTrue(opinion.account_for_losses(TRUE, lab_counts(number)).breaches)

    def test_one_that_the_node_paid_out_and_never_collected_is_not(self) -> None:
        cut = self.doctored()
        number = next(n for n, it in closes.endings(cut).items() if it.went is closes.Fate.CLAIMED)
        cut.wire.incoming[cut.end["payments"][number][0]].settled = False
        self.assertTrue(opinion.account_for_losses(cut, lab_counts(number)).breaches)

    def test_those_that_the_lab_counts_and_does_not_name_are_not(self) -> None:
        report = lab_counts() | {"measured": {opinion.LOST: 1.0}}
        self.assertTrue(opinion.account_for_losses(TRUE, report).breaches)
