# A clock that was briefly ahead expired output

- **Found by:** an independent check, s1-clients 7, which showed it for savepoints.
- **Symptom:** Output with a retention aged by the size of a clock step, however short the step was.
- **Cause:** The collector compared commit times with the system clock.
- **Fix:** It uses `ExpiryClock`, which follows a forward step once it has lasted 10 minutes. Its state is in the collector's progress, so a wrong clock at a start is a step too. Unlike [the first attempt](coordinator-clock-step.md), this leaves commit times alone, so it can only delay a deletion.
- **Test:** `tests/checkpoint/test_expiry_clock.py`
- **Cost:** After a restore or a long stop, expired output stays for 10 more minutes.
