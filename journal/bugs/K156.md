# K156: A meta group of three gains a fourth voter and cannot restart

Status: fixed

- **Found by:** independent testing of the cluster
- **Symptom:** An empty meta node and a member returned at each other's addresses. The lost member stayed a voter, and every node then refused its list of three addresses.
- **Cause:** The repair kept a member whose last address was listed, although another member had it. The check from K75 made that fatal.
- **Fix:** A new member replaces one whose address was taken. Such a voter needs no address in `--join`, and a group that already has a surplus one removes it.
- **Cost:** None.
- **Test:** `TestEmptyMetaNodeAtAnotherAddressReplacesLostOne` in `internal/testcluster`
