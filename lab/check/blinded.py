"""Checks what the wire shows of blinded paths (BOLT 2 and 4)."""

from finding import Result
from money import describe
from record import Record

INVALID_ONION_BLINDING = "c018"


def paths_stay_hidden(record: Record) -> Result:
    """Just the blinded payments go on with a path key. One that came with a key has one failure.

    An introduction node's failure is encrypted, so only its form shows here.
    """
    blinded, result = set(record.end.get("blinded", [])), Result()
    for name, incoming in record.wire.incoming.items():
        for outgoing in record.wire.outgoing.get(name, []):
            breach = f"{describe(record, outgoing)}: a path key is missing, or out of place"
            result.expect(outgoing.has_path_key == (name in blinded), breach)
        if name in blinded and incoming.settled is False:
            due = INVALID_ONION_BLINDING if incoming.has_path_key else None
            breach = f"{describe(record, incoming)}: its failure gives its path away"
            result.expect(incoming.malformed == due, breach)
    result.figure = f"{len(blinded & record.wire.incoming.keys()):,} blinded"
    return result
