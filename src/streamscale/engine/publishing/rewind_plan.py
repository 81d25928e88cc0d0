"""Decides what a rewind does with the output of lost commits. See journal/bugs/rewind-without-recomputation.md."""

from collections.abc import Collection, Mapping

from streamscale.api.connectors import Source
from streamscale.api.context import get_context
from streamscale.checkpoint.lineage import Lineage, parse_term_time_s

_CHOICE_DESCRIPTION = (
    "The store does not show which input that output came from, so check the destination. Keeping is exact if all of "
    "it came from the omitted input, and withdrawing is exact if none did"
)


def find_unrepeated_terms(
    lost_term_ids: Collection[str], sink: str, lineage: Lineage, sources: Mapping[str, Source]
) -> dict[str, str]:
    """Return the reason for each lost term whose output this destination of sink may not get again.

    sources has those upstream of sink.
    """
    epochs = {term_id: lineage.find_last_common_epoch(term_id) for term_id in lost_term_ids}
    # Only terms without a common epoch can have run an earlier submission of the job. The first of them started it.
    submitted_at_s = get_context().submitted_at_s
    earlier_time_s = min((parse_term_time_s(key) for key, epoch in epochs.items() if not epoch), default=0)
    reasons = {
        term_id: _describe_omission(epoch, submitted_at_s if epoch else earlier_time_s, sink, lineage, sources)
        for term_id, epoch in epochs.items()
    }
    return {term_id: f"{reason}. {_CHOICE_DESCRIPTION}" for term_id, reason in reasons.items() if reason}


def _describe_omission(
    common_epoch: int, earlier_time_s: float, sink: str, lineage: Lineage, sources: Mapping[str, Source]
) -> str:
    if common_epoch < lineage.previous_version_epochs.get(sink, 0):
        return "after the restore, an earlier version of the job read input without publishing to this destination"
    for name, source in sources.items():
        start = lineage.source_starts.get(name)
        is_in_backup = start and start.latest_epoch < common_epoch
        if not is_in_backup and (omitted := source.describe_omitted_input(earlier_time_s)):
            return f"source {name!r} has started after the restore, and does not read {omitted}"
    return ""
