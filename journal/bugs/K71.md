# K71: Any role exhausts the gateway's memory with custom settings

Status: fixed

- **Found by:** independent testing of the guards
- **Symptom:** Repeated `set_config` with values of 10 MB ended the gateway.
- **Cause:** Settings, and the parameters of portals, were limited by nothing or only by their number.
- **Fix:** They are charged to the gateway's pool, together with the former values that a transaction keeps. A session always gets 128 KiB, so it can send the statement that frees its memory.
- **Cost:** The statement beyond the pool gets 53200.
- **Test:** `TestCustomSettingsExhaustThePoolOfTheirSessionOnly` in `internal/integration/memory`
