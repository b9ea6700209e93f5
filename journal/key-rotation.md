# Rotating the cluster key

A new key needed a stop of all daemons, and made the voters' stored fence passwords unreadable. With workers, the key is on thousands of machines.

| Option | Outcome |
|---|---|
| The coordinator distributes the new key | Rejected. Whoever has the old key would get it too, and the daemon would have to write to `/etc` |
| A second key, applied by a reload | Rejected. Connections made with the old key would outlive it, or all break at once, and a voter would need a separate write before its passwords are safe |
| A second key, applied by three rolling restarts | Chosen. A restart keeps all locks, ends the old connections one node at a time, and rewrites a voter's disk |

In TLS 1.3 a dial returns before the other end has checked the dialer. So `serve --check` would have accepted a file that skips a round, whose second key matches the
running daemon's. With two keys it now waits for an answer.
