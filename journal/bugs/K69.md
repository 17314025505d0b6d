# K69: A statement evades the depth limit and ends the gateway

Status: fixed

- **Found by:** independent testing of guards
- **Symptom:** 60,000 `UNION`s with the column labels `case` and `end` overflowed the C stack of libpg_query.
- **Cause:** The limit estimated the depth from tokens, and took those labels for brackets.
- **Fix:** The limit applies to the tree of the real grammar. `depth.c` parses without serializing and runs the library's `copyObject`, whose stack check the linker redirects to a depth counter. The same check guards `exprLocation`, which the grammar calls on errors. The binder counts subscripts. Two designs were rejected unbuilt: a token bound that holds for every reading of the keywords refuses long flat conditions, and a stack sized by the input leaves a serializer that is quadratic in the depth.
- **Cost:** A statement above 1 KiB is parsed twice, instead of scanned and parsed. The package declares six internal functions of libpg_query, which an upgrade must check. The limit is 2,048 nodes instead of 1,000 tokens, and its error has no position.
- **Test:** `TestDepthLimitAppliesToEverySyntax` in `internal/sql/parser`, `TestSubscriptsCountAsNesting` in `internal/sql/sqltest`
