//! Durable, checksummed and versioned files, on a real or simulated disk.
