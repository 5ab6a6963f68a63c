//! The native protocol between a client and a gateway.
