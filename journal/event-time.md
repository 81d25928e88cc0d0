# A replay equals the live run

Question for a quiet machine: what do the merge and the due index cost in CPU time? On the shared one, repeats differ by 60%.
