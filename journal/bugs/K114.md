# K114: An interrupted restore reports a failure although it is visible

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** Ctrl-C between the commit of a restore and its result made the command fail, with every relation restored.
- **Cause:** The command closed its connection at the interrupt, and so never read the result.
- **Fix:** An interrupt sends a cancel request, and the command reports the result of the job.
- **Cost:** If the gateway does not answer, only a second Ctrl-C ends the command.
- **Test:** `TestRestoreInterruptedAfterItsCommitReportsSuccess` in `cmd/tessel`
