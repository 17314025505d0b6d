# K75: A change of the meta group stops the cluster

Status: fixed

- **Found by:** independent testing of the meta group
- **Symptom:** Growth from 3 to 7 meta nodes, or from 1 to 3, stopped the cluster until new nodes started. Meta nodes that restarted at new addresses never elected a leader. Two addresses of one node in `--join` made a new group panic, and a shorter list was accepted although the group never shrinks.
- **Cause:** A starting node waited for a majority of `--join`, not of the voters. Loading the state replaced the peers' current addresses by the stored ones, which only a leader can correct.
- **Fix:** A majority of the voters suffices too. A disk from before the growth also shows a single voter, so a single voter first has most stores confirm that it lacks none of their heartbeats. Addresses from polls take precedence over stored ones. A list with fewer addresses than voters, or a new group's list with an alias, ends the node with an error.
- **Cost:** A single voter with a longer list waits for the new nodes if most stores are down. A meta node whose `--join` omits a voter no longer starts.
- **Test:** `TestMetaGroupServesWhileItGrows`, `TestMetaDiskFromBeforeGrowthDoesNotLeadAlone`, `TestMetaNodesRestartAtNewAddresses`, `TestMetaNodeRefusesListShorterThanItsGroup` and `TestNewMetaGroupRefusesTwoAddressesOfOneNode` in `internal/testcluster`
