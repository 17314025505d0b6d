const integerFormat = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const decimalFormat = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 2 });

export function formatNumber(number) {
  return (number >= 10 ? integerFormat : decimalFormat).format(number);
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatDuration(seconds) {
  if (seconds < 1) return `${formatNumber(seconds * 1000)} ms`;
  if (seconds < 120) return `${formatNumber(seconds)} s`;
  return seconds < 7200 ? `${formatNumber(seconds / 60)} min` : `${formatNumber(seconds / 3600)} h`;
}

export function formatBytes(byteCount) {
  if (byteCount === 0) return "";
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(Math.floor(Math.log2(byteCount) / 10), units.length - 1);
  return `${formatNumber(byteCount / 1024 ** exponent)} ${units[exponent]}`;
}

// formatLoad takes units of 10 µs of CPU time per second.
export function formatLoad(load) {
  return `${formatNumber(load / 1000)}% of a core`;
}
