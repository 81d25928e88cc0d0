"""The receipts of a custom sink's further databases, which need not get every part.

The sink's own database has them in its cursor table:
("transaction:database/CLUSTER_ID", job, "TERM_ID/DATABASE_ID/SINK", part index, the latest epoch with such a part).
"""

from streamscale.api.connectors import OutputPart, PreviousOutput

RECORD_RECEIPT = """
INSERT INTO {cursors} AS stored (cluster_id, job, sink, key_group, epoch)
SELECT 'transaction:database/' || {cluster_id}, {job}, concat_ws('/', {term_id}, {database_id}, {sink}),
    {part_index}, {epoch}
ON CONFLICT (cluster_id, job, sink, key_group) DO UPDATE SET epoch = greatest(stored.epoch, excluded.epoch)
"""
SELECT_RECEIPTS = """
SELECT split_part(sink, '/', 1), epoch, key_group FROM {cursors}
WHERE cluster_id = 'transaction:database/' || {cluster_id} AND job = {job}
AND sink = concat_ws('/', split_part(sink, '/', 1), {database_id}, {sink})
"""


def build_previous_output(part: OutputPart, database_id: str, receipts: list[tuple[str, int, int]]) -> PreviousOutput:
    """Return what the database must have before it gets part. receipts is the result of SELECT_RECEIPTS."""
    assert part.previous and part.custom_publication
    term_ranks = {term_id: rank for rank, term_id in enumerate(("", *part.known_term_ids))}
    receipts = [each for each in receipts if each[0] in term_ranks]
    term_id, epoch, _ = max(receipts, key=lambda each: (term_ranks[each[0]], each[1]), default=("", 0, 0))
    first_epoch = part.previous.first_epoch
    if repetition := part.custom_publication.repetition:
        if last_part := repetition.last_parts.get(database_id):
            return PreviousOutput(last_part[0], last_part[1], (last_part[2],), first_epoch, True)
        if not receipts or epoch >= repetition.stored_epoch:
            stored_epoch = repetition.stored_epoch if repetition.stored_epoch > first_epoch else 0
            return PreviousOutput("", stored_epoch, (), first_epoch, bool(receipts) or not stored_epoch)
    if not receipts:
        # The database is new, unless it has cursors, as at a new address.
        return part.previous._replace(is_same_destination=False)
    part_indexes = tuple(each[2] for each in receipts if each[:2] == (term_id, epoch))
    return PreviousOutput(term_id, epoch, part_indexes, first_epoch, True)
