-- The engine was profiled and changed for the queries of the group "tuned".

-- name: wide_compare; group: tuned
SELECT count(*) FROM orders WHERE tokens > 750000.5;

-- name: wide_sum; group: tuned
SELECT sum(tokens) FROM orders;

-- name: wide_sum_by_status; group: tuned
SELECT status, sum(tokens), max(tokens) FROM orders GROUP BY 1 ORDER BY 1;

-- name: wide_top; group: tuned
SELECT order_id, tokens FROM orders ORDER BY tokens DESC, order_id LIMIT 20;

-- name: year_extremes; group: tuned
SELECT extract(year FROM ordered_on), min(price), max(price) FROM orders GROUP BY 1 ORDER BY 1;

-- name: top_customers; group: tuned
SELECT customer, sum(price * quantity) AS total FROM orders GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: distinct_customers; group: tuned
SELECT count(DISTINCT customer) FROM orders WHERE quantity > 10;

-- name: text_join; group: tuned
SELECT tier, count(*), sum(price) FROM orders JOIN customers ON name = customer GROUP BY 1 ORDER BY 1;

-- name: nullable_extremes; group: tuned
SELECT count(region), count(shipped_at), min(shipped_at), max(discount) FROM orders;

-- name: float_deviation; group: tuned
SELECT status, avg(discount), stddev(discount) FROM orders GROUP BY 1 ORDER BY 1;

-- name: note_substring; group: tuned
SELECT count(*) FROM orders WHERE note LIKE '%abc%';

-- name: customer_prefix; group: tuned
SELECT count(*), sum(quantity) FROM orders WHERE customer LIKE 'customer a%';

-- name: in_list; group: tuned
SELECT region, count(*) FROM orders WHERE status IN ('new', 'paid') AND quantity IN (3, 7, 11, 42) GROUP BY 1 ORDER BY 1;

-- name: disjunction; group: tuned
SELECT count(*), sum(price) FROM orders WHERE quantity > 45 OR price < 10 OR region IS NULL;

-- name: conditional_sums; group: tuned
SELECT sum(CASE WHEN is_gift THEN price ELSE 0 END), sum(CASE WHEN status = 'returned' THEN quantity END) FROM orders;

-- name: net_revenue; group: tuned
SELECT region, sum(price * quantity * (1 - coalesce(discount, 0))) FROM orders GROUP BY 1 ORDER BY 1;

-- name: monthly_shipments; group: tuned
SELECT date_trunc('month', shipped_at), count(*) FROM orders WHERE shipped_at IS NOT NULL GROUP BY 1 ORDER BY 1;

-- name: late_shipments; group: tuned
SELECT count(*) FROM orders WHERE shipped_at > ordered_on + interval '7 days';

-- name: latest_orders; group: tuned
SELECT order_id, customer, note FROM orders WHERE status = 'shipped' ORDER BY ordered_on DESC, order_id LIMIT 50;

-- name: note_lengths; group: tuned
SELECT length(note), count(*) FROM orders GROUP BY 1 ORDER BY 1;

-- name: wide_product; group: fresh
SELECT status, sum(tokens * quantity) FROM orders GROUP BY 1 ORDER BY 1;

-- name: wide_average; group: fresh
SELECT region, avg(tokens) FROM orders WHERE tokens BETWEEN 1000 AND 500000 GROUP BY 1 ORDER BY 1;

-- name: note_prefixes; group: fresh
SELECT substr(note, 6, 2), count(*) FROM orders WHERE note IS NOT NULL GROUP BY 1 ORDER BY 1;

-- name: upper_notes; group: fresh
SELECT count(*) FROM orders WHERE upper(note) LIKE 'NOTE FF%';

-- name: note_equality; group: fresh
SELECT count(*) FROM orders WHERE note = 'note 6bb61e3b';

-- name: note_extremes; group: fresh
SELECT status, min(note), max(note) FROM orders GROUP BY 1 ORDER BY 1;

-- name: price_buckets; group: fresh
SELECT floor(price / 50), count(*), avg(quantity) FROM orders GROUP BY 1 ORDER BY 1;

-- name: shipping_hours; group: fresh
SELECT extract(hour FROM shipped_at), count(*) FROM orders GROUP BY 1 ORDER BY 1;

-- name: shipping_delay; group: fresh
SELECT status, avg(shipped_at::date - ordered_on) FROM orders GROUP BY 1 ORDER BY 1;

-- name: daily_regions; group: fresh
SELECT ordered_on, region, sum(price) AS total FROM orders GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- name: size_classes; group: fresh
SELECT CASE WHEN quantity < 5 THEN 'small' WHEN quantity < 25 THEN 'medium' ELSE 'large' END, count(*) FROM orders GROUP BY 1 ORDER BY 1;

-- name: gold_cities; group: fresh
SELECT count(*), sum(price) FROM orders WHERE customer IN (SELECT name FROM customers WHERE tier = 'gold' AND city = 'city 7');

-- name: rounded_prices; group: fresh
SELECT sum(round(price * 1.19, 2)), sum(quantity % 7) FROM orders WHERE NOT is_gift;

-- name: distinct_dates; group: fresh
SELECT region, count(DISTINCT ordered_on) FROM orders GROUP BY 1 ORDER BY 1;
