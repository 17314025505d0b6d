# K1265: An overload commits less than the capacity

Status: open

- **Found by:** runs on 90 one-core machines.
- **Symptom:** They committed all of 40,000 transfers/s, but 30,000 of 60,000.
- **Tried:** [Smaller windows at a saturated store](../credits-by-store-latency.md) are in the product, and were not run at that overload. Fewer requests to such a store are in `855d676d`, which the next commit reverts.
- **Workaround:** Limit the offered rate or the connections.
- **Test:** None, because the simulation's time has no cost of CPU.
