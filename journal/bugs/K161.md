# K161: Calls on values of a few megabytes fail by estimate alone

Status: fixed

- **Found by:** independent testing of queries, before the fix of K72 was released
- **Symptom:** Splitting 2 MB into 20,000 lines, or casting 10 MB of `json` to `text`, failed with 53200.
- **Cause:** A split by a pattern was charged for one match at each byte. Each call with a JSON argument was charged for decoding it, although most only scan its text. Commas within strings counted as elements, and a search in an array was charged like building one.
- **Fix:** Matches are charged as they are found. Only calls and casts that decode a document are charged for that, and those that list its members for the top level. The estimate skips quoted strings. Subscripts, `ANY`, `ALL` and `array_position` are charged for the list of elements alone. `regexp_matches`, `regexp_split_to_table` and `string_to_table`, whose elements had no charge, now have one.
- **Cost:** The estimate reads a long document byte by byte. Speed was not measured.
- **Test:** `TestCallsAreNotChargedForElementsThatTheyDoNotDecode` in `internal/integration/memory`
