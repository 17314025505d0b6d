\set number random(0, :row_count - 1)
UPDATE orders SET status = 'paid', tokens = tokens + 1.5 WHERE order_id = md5(:number || '')::uuid;
