-- One query for each kind of dashboard SQL, on the ledger.
-- in_list
SELECT count(*), sum(amount) FROM entries WHERE account_id IN (11, 222, 333);
-- keyset_page
SELECT * FROM entries WHERE account_id = 1 AND (created_at, transfer_id) < (timestamptz '2024-04-01' - interval '3 days', 0) ORDER BY created_at DESC, transfer_id DESC LIMIT 50;
-- time_buckets
SELECT floor(extract(epoch FROM created_at) / 300) * 300, count(*), sum(amount) FROM transfers GROUP BY 1 ORDER BY 1 LIMIT 10;
-- time_zone_days
SELECT (created_at AT TIME ZONE 'America/New_York')::date, sum(amount) FROM transfers GROUP BY 1 ORDER BY 1;
-- to_char
SELECT to_char(created_at, 'YYYY-MM-DD'), count(*) FROM transfers GROUP BY 1 ORDER BY 1;
-- patterns
SELECT count(*) FILTER (WHERE reference ILIKE '%ab%'), count(*) FILTER (WHERE reference ~ '^[a-f]+[0-9]') FROM transfers;
-- jsonb
SELECT count(*) FROM transfers WHERE jsonb_build_object('channel', channel, 'risk', risk_score) ->> 'channel' = 'web';
-- large_join
SELECT a.country, sum(t.amount) FROM transfers t JOIN accounts a ON a.account_id = t.debit_account_id GROUP BY 1 ORDER BY 1;
-- fact_join
SELECT count(*), sum(e.amount + t.amount) FROM transfers t JOIN entries e ON e.account_id = t.debit_account_id AND e.created_at = t.created_at AND e.transfer_id = t.transfer_id;
-- full_join
SELECT count(*) FROM transfers t FULL JOIN entries e ON e.transfer_id = t.transfer_id AND e.amount = t.amount;
-- not_exists
SELECT count(*) FROM accounts a WHERE NOT EXISTS (SELECT FROM transfers t WHERE t.debit_account_id = a.account_id);
-- not_in
SELECT count(*) FROM transfers t WHERE debit_account_id NOT IN (SELECT account_id FROM accounts WHERE country = 'US');
-- correlated_aggregate
SELECT count(*) FROM transfers t WHERE amount > 3 * (SELECT avg(amount) FROM transfers u WHERE u.merchant_id = t.merchant_id) AND merchant_id > 10;
-- correlated_range
SELECT sum((SELECT count(*) FROM entries e WHERE e.account_id = t.debit_account_id AND e.created_at BETWEEN t.created_at - interval '1 day' AND t.created_at)) FROM transfers t WHERE risk_score > 70;
-- lateral_latest
SELECT count(*), sum(e.amount) FROM (SELECT DISTINCT merchant_id FROM transfers) m, LATERAL (SELECT amount FROM entries WHERE account_id = m.merchant_id ORDER BY created_at DESC LIMIT 3) e;
-- cte_twice
WITH daily AS (SELECT created_at::date AS day, sum(amount) AS total FROM transfers GROUP BY 1) SELECT count(*) FROM daily x JOIN daily y ON y.day = x.day + 1 AND y.total > x.total;
-- except
SELECT count(*) FROM (SELECT transfer_id FROM entries EXCEPT SELECT transfer_id FROM transfers) x;
-- distinct_on
SELECT count(*), sum(amount) FROM (SELECT DISTINCT ON (debit_account_id) amount FROM transfers ORDER BY debit_account_id, created_at DESC) x;
-- running_balance
SELECT max(balance) FROM (SELECT sum(amount) OVER (PARTITION BY account_id ORDER BY created_at, transfer_id) AS balance FROM entries) x;
-- velocity_window
SELECT max(n) FROM (SELECT count(*) OVER (PARTITION BY debit_account_id ORDER BY created_at RANGE '1 day' PRECEDING) AS n FROM transfers) x;
-- top_per_group
SELECT sum(amount) FROM (SELECT amount, row_number() OVER (PARTITION BY channel ORDER BY amount DESC) AS n FROM transfers) x WHERE n <= 5;
-- percentiles
SELECT channel, percentile_cont(0.99) WITHIN GROUP (ORDER BY amount) FROM transfers GROUP BY 1 ORDER BY 1;
-- stddev
SELECT channel, round(stddev(amount), 2) FROM transfers GROUP BY 1 ORDER BY 1;
-- rollup
SELECT channel, currency, sum(fee) FROM transfers GROUP BY ROLLUP (channel, currency) ORDER BY 1, 2;
-- gap_filling
SELECT hour, count(t.amount) FROM generate_series(date_trunc('day', timestamptz '2024-04-01') - interval '20 days', date_trunc('day', timestamptz '2024-04-01'), '1 hour') hour LEFT JOIN transfers t ON date_trunc('hour', created_at) = hour GROUP BY 1 ORDER BY 1 LIMIT 1;
-- string_agg
SELECT max(length(x)) FROM (SELECT string_agg(reference, ',' ORDER BY created_at) x FROM transfers GROUP BY merchant_id) y;
-- sort_all
SELECT amount FROM transfers ORDER BY reference OFFSET 14990;
-- recursive
WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 1000) SELECT sum(i) FROM r;
-- sliding_sum
SELECT max(total) FROM (SELECT sum(amount) OVER (PARTITION BY channel ORDER BY created_at RANGE '1 day' PRECEDING) AS total FROM transfers) x;
-- excluded_row
SELECT max(mean) FROM (SELECT avg(amount) OVER (PARTITION BY merchant_id ORDER BY created_at, transfer_id ROWS 20 PRECEDING EXCLUDE CURRENT ROW) AS mean FROM transfers) x;
-- with_ties
SELECT amount FROM transfers ORDER BY amount DESC FETCH FIRST 10 ROWS WITH TIES;
-- correlation
SELECT channel, round(corr(amount, risk_score)::numeric, 6) FROM transfers GROUP BY 1 ORDER BY 1;
-- table_sample
SELECT count(*) >= 0 FROM transfers TABLESAMPLE BERNOULLI (1);
-- jsonb_each
SELECT key, count(*) FROM transfers, jsonb_each_text(jsonb_build_object(channel, amount, status, fee)) GROUP BY 1 ORDER BY 1;
-- fraud_ring
WITH RECURSIVE ring (account_id) AS (SELECT 1::bigint UNION SELECT CASE WHEN e.amount > 0 THEN t.debit_account_id ELSE t.credit_account_id END FROM ring JOIN entries e USING (account_id) JOIN transfers t USING (transfer_id) WHERE t.risk_score > 50) SELECT count(*) FROM ring;
