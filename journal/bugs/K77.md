# K77: Decommissioning a lost store empties its replacement

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** With one `--name` for both, the command moved all replicas off the live store and left the lost one listed.
- **Cause:** The look-up by name preferred the live store.
- **Fix:** An ambiguous name is refused with the addresses, and the three commands accept an address.
- **Cost:** `drain` and `resume` need the address too while a lost store of that name is listed.
- **Test:** `TestStoreCommandsRefuseAmbiguousName` in `internal/testcluster`
