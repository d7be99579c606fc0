"""What `Links` is made of: link authentication, hole punching, relaying and keepalives. No I/O."""
