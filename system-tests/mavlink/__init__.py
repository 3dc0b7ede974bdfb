"""MAVLink clients against replicas, gaps and upgrades. One gateway's tests are in integrations/mavlink."""
