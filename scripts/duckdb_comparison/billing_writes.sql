\set paid_id random(0, :row_count - 1)
\set new_id random(:row_count, 1000000000000)
\startpipeline
UPDATE invoices SET state = 'paid', paid_on = due_on WHERE invoice_id = :paid_id;
DELETE FROM invoice_lines WHERE invoice_id = :paid_id AND line_number = 3;
INSERT INTO invoice_lines VALUES (:new_id, 1, 'SKU-000001', 1.5, 9.99, 0, 0.19, false, '2026-01-01') ON CONFLICT DO NOTHING;
\endpipeline
