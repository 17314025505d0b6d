# K1241: A saturated machine gives its leaders to a partner that they saturate

Status: fixed

- **Found by:** a run of 0.5.0 on 90 machines at 25,000 transfers/s.
- **Symptom:** Transfers of the leadership failed for 10 s with "did not take over the leadership", and 56 commits got 58000. All three machines ended 81 to 100% busy.
- **Cause:** Any partner that was 25 points less busy took a triple, so one at 74% did. Writes wait during a transfer, and a saturated follower needs seconds to apply its backlog before it campaigns.
- **Fix:** The partner's share with the triple is predicted, and must stay under 75%. Otherwise [regions leave](../shedding.md).
- **Test:** `TestLeadersDoNotSaturateAPartner` in `internal/meta/placement`.
