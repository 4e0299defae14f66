//! Networks, devices, their readers, and AC power flow.
