# K200: `cluster restart` returns before the gateway listens

Status: fixed

- **Found by:** review of the operator's commands
- **Symptom:** A connection right after the command was refused.
- **Cause:** The command only started the process.
- **Fix:** It waits until a gateway's port accepts connections, and fails if the process ends first.
- **Cost:** None.
- **Test:** `TestRestartedGatewayAcceptsConnectionsAtOnce` in `cmd/tessel`
