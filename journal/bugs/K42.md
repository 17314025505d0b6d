# K42: Checks of unreleased work were not made

Status: checked

- **Found by:** a review of the unreleased commit `4dbd9b3`
- **Symptom:** Its memory test had not run on 32 cores, five mutations of imports were unverified, and it had no final fault check.
- **Cause:** The work was unfinished.
- **Fix:** The product has no imports. Its tests run on 32 cores, and [an independent fault check](../fault-check-0.2.0.md) ran on its code.
- **Cost:** None.
- **Test:** None of its own
