# Faults and overload on separate machines

Questions that one machine cannot answer, because its stores share their cores and their network:

1. At half of the capacity, does the loss of a zone, its return or its repair fail a request, or slow scans over three times?
2. Does a saturated triple delay only its own writers, and recover within 10 s?
3. Which part of the history workload slows all commits ([K1264](bugs/K1264.md))?

The smallest cluster with owners, triples and stores that saturate one by one has 90 machines.
