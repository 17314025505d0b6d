# K622: A saturated triple of small machines does not recover under load

Status: open

- **Found by:** the fleet profile on 972 machines at 200,000 transfers/s; also twice beside the history workload, on 270 and 972
- **Symptom:** Three machines went from 50 to 76% busy to 100%, and stayed there for over two minutes, while the median machine was 36% busy. They sent three to seven times the usual packets, suspected each other 630 times, and held 127 replicas that could not serve for 15 s. Every scan needs them, and their writers took all connections. They recovered when the load ended.
- **Cause:** Not proven. All that reacts to a slow store adds packets: elections, which spread its leaders over all three stores, transfers back, pings, hedges, relays and look-ups of outcomes. [Credits](../credits.md) bound only prewrites. [The journal](../saturated-machines.md#the-fleet) has the suspected triggers.
- **Test:** None. The simulated network has no CPU cost for a packet.
