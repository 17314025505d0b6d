# K128: After an upgrade from 0.1.0 with one node down, nothing answers

Status: open

- **Found by:** independent testing of upgrades
- **Symptom:** A cluster that worked with one store down was stopped cleanly and upgraded. Statements failed with 58000 until `tessel node abandon`.
- **Cause:** 0.1.0 writes no seal, fence or mirror, so the first start afterwards has no proof that its disk is current.
- **Why no safe fix exists:** Take stores A and B that run, and C that is down. In one history, C failed and A and B stopped cleanly. In another, A and C committed a write while B lagged and A was cut off from meta, and A then returned on a copy from before it. Under 0.1.0, the records of A, B and meta can be the same in both. A rule that resumes in the first loses the write in the second, which is K3.
- **Rejected:**
  - Pebble's trailer at the end of the write-ahead log as a seal. Each rotation writes it too, before the next log exists, so a copy of a running store can end with it. Meta nodes accept no seal.
  - Meta's record that C was silent. C may have been cut off from meta only.
  - Trusting each directory of 0.1.0 once. Every old copy from before the upgrade is such a directory.
- **Workaround:** Upgrade with all nodes running, as `docs/formats.md` now says. Otherwise run `tessel node abandon`, which loses nothing if the others have started on the disks that they stopped on.
- **Test:** `TestUpgradeWithOneStoreDownServes`, an expected failure, and `TestUpgradeWithOneStoreDownServesAfterAbandon` in `internal/integration/upgrade`
