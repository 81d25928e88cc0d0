"""Decides what a rewind does with the output of lost commits. See journal/rewind-without-recomputation.md."""

from collections.abc import Collection, Mapping

from streamscale.checkpoint.lineage import Lineage, parse_term_time_s
from streamscale.engine.connectors.base import Source
from streamscale.engine.context import get_context


def find_unrepeated_terms(
    lost_term_ids: Collection[str], sink: str, lineage: Lineage, sources: Mapping[str, Source]
) -> dict[str, str]:
    """Return the reason for each lost term whose output this destination of sink may not get again."""
    last_epochs = {term_id: lineage.find_last_common_epoch(term_id) for term_id in lost_term_ids}
    reasons = {
        term_id: "after the restore, an earlier version of the job read input without publishing to this destination"
        for term_id, epoch in last_epochs.items()
        if epoch < lineage.previous_version_epochs.get(sink, 0)
    }
    # These terms ran an earlier submission of the job, whose start positions the store lacks.
    submitted_at_s = get_context().submitted_at_s
    if earlier := [key for key, epoch in last_epochs.items() if not epoch and parse_term_time_s(key) < submitted_at_s]:
        for name, source in sources.items():
            if omitted := source.describe_omitted_input(min(map(parse_term_time_s, earlier))):
                reason = f"the job was submitted again after the restore, and source {name!r} does not read {omitted}"
                return dict.fromkeys(earlier, reason) | reasons
    return reasons
