# K277: The backup commands ignore signals while their gateway is silent

Status: disproved

- **Found by:** independent testing of the operator's tools
- **Symptom:** `tessel backup create` seemed to outlive six signals.
- **Cause:** None in the product: a second signal ends the command. The case passed on 0.2.0 when it was repeated, and its author withdrew it.
- **Fix:** None.
- **Cost:** None.
- **Test:** None.
