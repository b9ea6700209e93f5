package fence

import (
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// inspectionTimeout bounds the actions that contact no device. They take 0.1 s on an idle machine.
const inspectionTimeout = time.Minute

// metadata is the result of the action "metadata".
type metadata struct {
	Name        string              `xml:"name,attr"`
	Description string              `xml:"longdesc"`
	Parameters  []declaredParameter `xml:"parameters>parameter"`
	Actions     []declaredAction    `xml:"actions>action"`
}

type declaredParameter struct {
	Name       string `xml:"name,attr"`
	IsRequired bool   `xml:"required,attr"`
	// OldName is another parameter with the same meaning.
	OldName string `xml:"obsoletes,attr"`
	Content struct {
		Type    string `xml:"type,attr"`
		Default string `xml:"default,attr"`
	} `xml:"content"`
}

type declaredAction struct {
	Name string `xml:"name,attr"`
	// IsAutomatic on the action "on" asks for unfencing.
	IsAutomatic bool `xml:"automatic,attr"`
}

func readMetadata(ctx context.Context, agent string) (*metadata, error) {
	output, err := Device{Agent: agent, Timeout: inspectionTimeout}.runAction(ctx, actionMetadata, Target{})
	if err != nil {
		return nil, fmt.Errorf("action %q: %w", actionMetadata, err)
	}
	// Warnings on standard error precede the document.
	document := output[max(0, strings.Index(output, "<resource-agent")):]
	result := new(metadata)
	if err := xml.Unmarshal([]byte(document), result); err != nil {
		return nil, fmt.Errorf("action %q printed no valid XML: %w", actionMetadata, err)
	}
	return result, nil
}

func (m *metadata) hasAction(name string) bool {
	return slices.ContainsFunc(m.Actions, func(action declaredAction) bool { return action.Name == name })
}

// findParameter returns the current parameter that key names, or nil. Like the agents, it equates '-' and '_'.
func (m *metadata) findParameter(key string) (found *declaredParameter) {
	for index := range m.Parameters {
		parameter := &m.Parameters[index]
		if parameter.OldName == key {
			return parameter
		}
		if parameter.Name == key || parameter.Name == strings.ReplaceAll(key, "-", "_") {
			found = parameter
		}
	}
	return found
}

// agentSettings holds a device's parameters as its agent interprets them.
type agentSettings struct {
	*metadata
	// keys maps each parameter's current name to its key in values, which is the device's Parameters.
	keys, values map[string]string
}

// newAgentSettings returns an error for each parameter that the agent would ignore with a warning.
func newAgentSettings(m *metadata, values map[string]string) (agentSettings, error) {
	s := agentSettings{metadata: m, keys: make(map[string]string), values: values}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		parameter := m.findParameter(key)
		_, isBoolean := parseBoolean(trimValue(values[key]))
		switch {
		case parameter == nil && key == "nodename": // Every agent accepts it.
			continue
		case parameter == nil && m.findParameter(strings.ToLower(key)) != nil:
			return s, fmt.Errorf("the agent has no parameter %q: expected %q", key, strings.ToLower(key))
		case parameter == nil:
			return s, fmt.Errorf("the agent has no parameter %q: its manual page lists the names", key)
		case s.keys[parameter.Name] != "":
			return s, fmt.Errorf("parameters %q and %q are two names of one parameter", s.keys[parameter.Name], key)
		case parameter.Content.Type == "boolean" && !isBoolean:
			return s, fmt.Errorf(`parameter %q is a flag: expected "1" or "0"`, key)
		}
		s.keys[parameter.Name] = key
	}
	return s, nil
}

func (s agentSettings) hasParameter(name string) bool { return s.findParameter(name) != nil }

func (s agentSettings) getDefault(name string) string {
	if parameter := s.findParameter(name); parameter != nil {
		return parameter.Content.Default
	}
	return ""
}

// getValue returns the configured value of a parameter, or else its default.
func (s agentSettings) getValue(name string) string {
	if key, isSet := s.keys[name]; isSet {
		return trimValue(s.values[key])
	}
	return s.getDefault(name)
}

func (s agentSettings) setValue(name, value string) {
	s.keys[name] = cmp.Or(s.keys[name], name)
	s.values[s.keys[name]] = value
}

func (s agentSettings) isEnabled(name string) bool {
	isEnabled, _ := parseBoolean(s.getValue(name))
	return isEnabled
}

// removeDisabledFlags omits each flag that is set to false and is false by default.
// Most agents test only whether a flag is present, so they would take "0" for true.
func (s agentSettings) removeDisabledFlags() {
	for name, key := range s.keys {
		isEnabledByDefault, _ := parseBoolean(s.getDefault(name))
		if s.findParameter(name).Content.Type == "boolean" && !s.isEnabled(name) && !isEnabledByDefault {
			delete(s.keys, name)
			delete(s.values, key)
		}
	}
}

// trimValue removes what the ClusterLabs library removes: trailing white space and one pair of quotes.
func trimValue(value string) string {
	value = strings.TrimRight(value, " \t")
	if len(value) >= 2 && value[0] == '"' && value[len(value)-1] == '"' {
		return value[1 : len(value)-1]
	}
	return value
}

func parseBoolean(text string) (value, ok bool) {
	switch strings.ToLower(text) {
	case "1", "yes", "on", "true":
		return true, true
	case "0", "no", "off", "false":
		return false, true
	}
	return false, false
}
