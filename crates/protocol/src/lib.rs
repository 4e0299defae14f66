//! The gRPC definitions, identities and the retrying client.
