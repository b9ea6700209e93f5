// Package store holds what a node keeps on disk: its Raft log, its record of the history, and the file for both.
//
// # Format
//
// membership.db is a bbolt file with the bucket membership. A release refuses a later format version than its own. At
// its first write after a start, the daemon atomically replaces the file with a new one in the current format.
//
//   - format: 6. Earlier versions have longer texts for the tables of shards; see package replicated. They also lack some
//     optional fields of state, and are read as they are: version 4 has no workers, racks or sites,
//     version 3 also no sealed_parameters, version 2 no demotions, and version 1 no stopped voters and idle members
//   - state: JSON, replaced as a whole: cluster ID, node number, generation, highest epoch, last known voters, and
//     the optional witness record (latest term and version, reserved term). On a voter also the Raft ID, term, vote,
//     commit index, applied state and later entries, and the optional disk ID, claimed term and claims of the
//     voters' IDs. The restored epoch and the host are optional too. The credentials of a fence device are in its
//     sealed_parameters: JSON under AES-256-GCM, with a key that HKDF derives from the cluster key
//   - checksum: CRC-32C of state, big-endian
//   - origin: optional. The inode and birth time of the file in which the database was created
//   - unused: an empty bucket, which gives membership a page of its own
//
// membership.db.stamp is JSON. Deleting it has the effect of a power loss. membership.db.pending exists during a write.
package store
