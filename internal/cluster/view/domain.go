package view

import "slices"

// SharesRack reports whether two members are the same, or are in one named rack of one site.
func (m *Member) SharesRack(other *Member) bool {
	return m.ID == other.ID || m.Rack != "" && m.Rack == other.Rack && m.Site == other.Site
}

// ComputeDomains returns the failure domain of each of the given servers, in their order. A domain is a rack, and is
// named by the ID of its first server. If all servers share one rack, each is a domain of its own.
func ComputeDomains(servers []Member) []MemberID {
	type rack struct{ site, name string }
	domains, firstIDs, isSingleRack := make([]MemberID, len(servers)), make(map[rack]MemberID), true
	for index := range servers {
		server := &servers[index]
		if key := (rack{server.Site, server.Rack}); server.Rack == "" {
			domains[index] = server.ID
		} else if domains[index] = firstIDs[key]; domains[index] == 0 {
			domains[index], firstIDs[key] = server.ID, server.ID
		}
		isSingleRack = isSingleRack && domains[index] == domains[0]
	}
	for index := 0; isSingleRack && index < len(servers); index++ {
		domains[index] = servers[index].ID
	}
	return domains
}

// HasPrimaryServer reports whether one of servers is in the primary site, and is neither draining nor demoted.
// If none is, the servers of other sites take its part.
func HasPrimaryServer(servers []Member) bool {
	return slices.ContainsFunc(servers, func(server Member) bool { return server.Site == "" && !server.Draining && !server.IsDemoted() })
}
