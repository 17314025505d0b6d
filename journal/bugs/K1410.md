# K1410: A parameter that is cast to a domain is truncated

Status: fixed

- **Found by:** independent testing of 0.5.2 with asyncpg and psycopg. Release 0.5.1 has it too.
- **Symptom:** With a domain over `char(3)` or `varchar(n)`, `$1::currency_code` stored or matched `'USD'` for the untyped parameter `'USDT'`. So did an argument of `PREPARE p (iban)`. PostgreSQL fails with 22001.
  With a domain over `numeric(p, s)` or `timestamp(p)`, another use of the same parameter saw the unrounded value.
- **Cause:** The parameter got the base type without its modifier, and the explicit cast truncated it. In PostgreSQL it gets the domain, whose input function refuses the value.
- **Fix:** The parameter gets the base type with its modifier, which applies when the value is bound. As in PostgreSQL, a literal, a parameter that is declared as `text` or `varchar`, and `$1::varchar(3)` are still truncated.
- **Rejected:** An assignment cast in place of the explicit one. It raises no error if no row evaluates it, and `EXECUTE` with a declared domain has no cast.
- **Limit:** A parameter is described with the base type. A client that parses the statement again with that type has declared it.
- **Test:** `TestParameterOfADomainIsNotTruncated` in `internal/sql/sqltest`.
