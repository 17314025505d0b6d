-- name: line_summary; group: billing
SELECT is_refunded, line_number, sum(units), sum(units * unit_price), sum(units * unit_price * (1 - discount_rate)),
    sum(units * unit_price * (1 - discount_rate) * (1 + tax_rate)), avg(units), avg(discount_rate), count(*)
FROM invoice_lines WHERE service_on <= date '2025-12-01' GROUP BY 1, 2 ORDER BY 1, 2;

-- name: discount_cost; group: billing
SELECT sum(units * unit_price * discount_rate) FROM invoice_lines
WHERE service_on >= date '2025-03-01' AND service_on < date '2025-09-01' AND discount_rate BETWEEN 0.04 AND 0.06 AND units < 24;

-- name: aging_buckets; group: billing
SELECT least((date '2026-01-31' - due_on) / 30, 6), currency, count(*), sum(total) FROM invoices WHERE paid_on IS NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- name: late_share; group: billing
SELECT currency, avg(CASE WHEN paid_on > due_on THEN 1.0 ELSE 0.0 END), bool_or(total > 99000), max(paid_on - due_on) FROM invoices GROUP BY 1 ORDER BY 1;

-- name: converted_weeks; group: billing
SELECT date_trunc('week', issued_at)::date, sum(total * exchange_rate) FROM invoices WHERE state <> 'void' GROUP BY 1 ORDER BY 1;

-- name: local_hours; group: billing
SELECT extract(dow FROM issued_at AT TIME ZONE 'America/New_York'), extract(hour FROM issued_at AT TIME ZONE 'America/New_York'), count(*)
FROM invoices WHERE attempt_count > 6 GROUP BY 1, 2 ORDER BY 1, 2;

-- name: active_tenants; group: billing
SELECT extract(month FROM due_on), count(DISTINCT tenant_id), count(*) FROM invoices GROUP BY 1 ORDER BY 1;

-- name: top_addresses; group: billing
SELECT client_address, count(*), sum(total) FROM invoices GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: shared_addresses; group: billing
SELECT client_address, count(DISTINCT tenant_id) AS tenant_count FROM invoices WHERE attempt_count > 2 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: callback_hosts; group: billing
SELECT split_part(callback_url, '/', 3), count(*), avg(length(callback_url)) FROM invoices WHERE callback_url IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: callback_search; group: billing
SELECT count(*) FROM invoices WHERE callback_url ILIKE '%BILLING%token=ab%';

-- name: address_pattern; group: billing
SELECT count(*) FROM invoices WHERE client_address ~ '^10\.[0-3]\.\d+\.25[0-5]$';

-- name: total_quantiles; group: billing
SELECT currency, percentile_disc(0.5) WITHIN GROUP (ORDER BY total), percentile_disc(0.99) WITHIN GROUP (ORDER BY total) FROM invoices GROUP BY 1 ORDER BY 1;

-- name: state_rollup; group: billing
SELECT currency, state, count(*), sum(total) FROM invoices GROUP BY ROLLUP (currency, state) ORDER BY 1, 2;

-- name: cohort_revenue; group: billing
SELECT extract(year FROM joined_on), plan, sum(total), count(*) FILTER (WHERE state = 'uncollectible')
FROM invoices JOIN tenants USING (tenant_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- name: family_margin; group: billing
SELECT family, sum(units * (unit_price * (1 - discount_rate) - unit_cost)) FROM invoice_lines JOIN products USING (sku)
WHERE title LIKE '%storage%' GROUP BY 1 ORDER BY 1;

-- name: country_revenue; group: billing
SELECT country, sum(units * unit_price) AS revenue FROM invoice_lines JOIN invoices USING (invoice_id) JOIN tenants USING (tenant_id)
WHERE plan = 'enterprise' AND issued_at >= timestamptz '2025-07-01 00:00:00+00' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: open_with_refunds; group: billing
SELECT currency, count(*) FROM invoices i WHERE state = 'open'
    AND EXISTS (SELECT 1 FROM invoice_lines l WHERE l.invoice_id = i.invoice_id AND is_refunded) GROUP BY 1 ORDER BY 1;

-- name: mismatched_totals; group: billing
SELECT count(*) FROM invoices JOIN (SELECT invoice_id, sum(units * unit_price) AS line_total FROM invoice_lines GROUP BY 1) l USING (invoice_id)
WHERE abs(total - line_total) > 1000;

-- name: above_tenant_average; group: billing
SELECT count(*), sum(total) FROM invoices i WHERE total > 5 * (SELECT avg(total) FROM invoices j WHERE j.tenant_id = i.tenant_id);

-- name: idle_tenants; group: billing
SELECT plan, count(*) FROM tenants t LEFT JOIN invoices i ON i.tenant_id = t.tenant_id AND i.due_on >= date '2025-12-01'
WHERE i.invoice_id IS NULL GROUP BY 1 ORDER BY 1;

-- name: latest_per_tenant; group: billing
SELECT state, count(*) FROM (SELECT state, row_number() OVER (PARTITION BY tenant_id ORDER BY issued_at DESC, invoice_id) AS position FROM invoices) r
WHERE position = 1 GROUP BY 1 ORDER BY 1;

-- name: rapid_repeats; group: billing
SELECT count(*) FROM (SELECT issued_at - lag(issued_at) OVER (PARTITION BY tenant_id ORDER BY issued_at, invoice_id) AS gap FROM invoices) g
WHERE gap < interval '1 minute';

-- name: deep_page; group: billing
SELECT invoice_id, tenant_id, total, callback_url FROM invoices WHERE state = 'paid' ORDER BY total DESC, invoice_id LIMIT 20 OFFSET 5000;
