# K73: A statement outlives its client behind pipelined input

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** With over 1 MiB of messages behind it, a statement kept running after its client had disconnected.
- **Cause:** The gateway noticed a disconnection only by reading, and stopped reading at 1 MiB.
- **Fix:** From then on it writes an unchanged `ParameterStatus` every 250 ms, which fails once the client has closed its socket. Polling for the end of the stream would not do: that waits behind the data which the client has not sent yet.
- **Cost:** Such a client receives those messages during a slow statement.
- **Test:** `TestDisconnectBehindPipelinedInputCancelsTheStatement` in `internal/integration/protocol`
