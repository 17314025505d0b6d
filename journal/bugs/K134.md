# K134: A fence between stores outlasts the outage if one is cut off from meta

Status: fixed

- **Found by:** independent testing of the core
- **Symptom:** Two stores were cut off from meta, and the third was paused for 7 s. Afterwards no commit succeeded.
- **Cause:** A fence ends only after meta has recorded a higher disk counter, and a heartbeat needed a direct link to a meta node.
- **Fix:** While a fenced peer has returned, a slow heartbeat also goes through that peer. The rule for fences is unchanged.
- **Cost:** A new method between stores. After such a heartbeat, meta counts the store as live for 3 s. A fence still lasts while neither store reaches meta.
- **Test:** `TestStoresCutOffFromMetaTakeBackFencedPeer` in `internal/integration/recovery`
