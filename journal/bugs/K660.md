# K660: A statement fails with XX000 while another gateway stops

Status: fixed

- **Found by:** seed 4003222 of `TestSimulation`
- **Symptom:** A commit on one gateway failed with `routing.RelayCall to gateway-2:0: context canceled`, in a run that stopped the other gateway gracefully.
- **Cause:** An owner merges the reads and lock requests that it forwards into calls that end with its transaction client. That closes before its server, so the cancellation reached the caller as the error of a handler, which nobody retries. This is from reading the code; the run did not log the method.
- **Fix:** The owner reports such a call as unanswered, as it does once its router has closed.
- **Cost:** None.
- **Test:** `TestStoppingOwnerReportsItsSharedCallsAsUnanswered` in `internal/routing`.
