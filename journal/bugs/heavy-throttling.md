# A store that rejected 80% of the writes stopped the output

- **Found by:** a fault run (K18).
- **Symptom:** Behind a proxy that rejected 80% of the PUTs for 70 s, freshness reached 66 s.
- **Cause:** An accepted write earned three retries, and needs four on average at that rate. The back-off then lowered the accepted writes below what the job needs.
- **Fix:** It earns nine, up to 40. In the same run, freshness stayed under 4.6 s. This moves the limit to 90%, and cannot remove it: one of many processes under a shared rate limit sees the same replies as one whose store fails at random. The first must slow down, and the second must not.
- **Test:** `test_writes_continue_while_the_store_accepts_a_fifth`.
- **Cost:** One run each: 14.1 PUT/s instead of 2.9 at 80%, against 3.3 without faults. In the first 20 s of a complete rejection, 5.5 instead of 2.6.
