from streamscale.checkpoint.log import ManifestLog


def take_over_log(objects):
    """Claim a term and commit its first entry, which makes the state final."""
    log = ManifestLog.claim_term(objects)
    log.commit_entry(log.create_entry([]))
    return log
