# Shifts: load follows machine speed

Question for many machines: with real CPU cost and real steal time, do shifts keep a tenth of the largest job within 5 s, and what do reads of lent values cost over a tunnel?
One machine cannot answer it: the job needs over 300 cores.
