"""The check of blinded paths, on the sample with one failed payment made a later hop's."""

import blinded
from test_promises import BODY, KIND, SENDER, TRUE, Doctored
from wire import ADD, NODE, PEER


class Paths(Doctored):
    def breaches(self, with_key: set[str], malformed: str | None) -> int:
        incoming, outgoing = TRUE.wire.incoming, TRUE.wire.outgoing
        name = next(name for name in outgoing if incoming[name].settled is False)
        self.end["blinded"] = [name]
        for line in self.lines:
            if line[KIND] == ADD and name in line[BODY] and line[SENDER] in with_key:
                line[BODY] += "0021" + "02" * 33
        record = self.doctored()
        record.wire.incoming[name].malformed = malformed
        return len(blinded.paths_stay_hidden(record).breaches)

    def test_a_true_one(self) -> None:
        self.assertEqual(self.breaches({NODE, PEER}, "c018"), 0)

    def test_a_lost_path_key(self) -> None:
        self.assertEqual(self.breaches({PEER}, "c018"), 1)

    def test_a_failure_that_is_passed_on(self) -> None:
        self.assertEqual(self.breaches({NODE, PEER}, None), 1)
