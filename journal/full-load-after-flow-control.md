# The full load after the changes of flow control

Release 0.5.2 changed credits, catch-up, leadership and placement, and ran at 60,000 transfers/s at most. One machine cannot carry the full load, so two questions need many:

1. Do all of 200,000 transfers/s still commit, and with which tails?
2. Does every query equal the model afterwards? That comparison has never run at this size.

The smallest cluster that has carried this load is [that of 0.5.1](where-the-time-goes.md), so it is used again.
