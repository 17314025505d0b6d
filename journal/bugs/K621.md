# K621: Hundreds of stores dial one that seems to have failed

Status: fixed

- **Found by:** a run on 270 one-core machines with 24 gateways, beside the history workload
- **Symptom:** One saturated triple never recovered, and half of the transfers committed. 661 stores logged a TLS handshake with it that had timed out, 113 of them within a second.
- **Cause:** A router that could not reach a store chose its relays at random from all stores, anew for each attempt. This is from reading the code; the run did not log who had asked those stores.
- **Fix:** All routers choose among the same eight stores.
- **Cost:** A partition that cuts a store off from a gateway and from those eight is not bypassed.
- **Test:** `TestAllRoutersChooseFewRelaysForAStore` in `internal/routing`.
