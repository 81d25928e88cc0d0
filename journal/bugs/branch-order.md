# A union of branches reordered a key's records

- **Found by:** an independent check, eventtime N8.
- **Symptom:** After `sort_by_time` or a timer, two filters and a union committed 0, 2, 1, 3. After a window, the order
  depended on the epochs. The records of one `flat_map` call were reordered in the same way.
- **Cause:** Records that share a position sorted by the union's input index before their firing order and emission rank.
- **Fix:** The path has a branch rank at the operator where the stream splits, after that operator's emission rank. The first
  operator at which two paths differ decides their order everywhere below. Only edges that meet again have a rank.
- **Test:** `tests/engine/worker/test_total_order.py`.
  The sequential models of the worker tests and of `bench` had the old rule, and now have this one.
- **Cost:** Results of different windows with one time no longer follow the order of the union's inputs. If two unions list the same branches in opposite orders, the copies of one record have the first union's order in both.
