package loftlock_test

import (
	"reflect"
	"slices"
	"testing"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/internal/wire"
)

// listJSONFields returns the path and the kind of each scalar in the JSON form of valueType.
func listJSONFields(prefix string, valueType reflect.Type) (fields []string) {
	kind := valueType.Kind()
	if kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map {
		return listJSONFields(prefix+"/"+kind.String(), valueType.Elem())
	}
	if kind != reflect.Struct {
		return []string{prefix + " " + kind.String()}
	}
	for field := range valueType.Fields() {
		if tag := field.Tag.Get("json"); field.Anonymous && tag == "" { // JSON has its fields in its place.
			fields = append(fields, listJSONFields(prefix, field.Type)...)
		} else if tag != "-" {
			fields = append(fields, listJSONFields(prefix+"/"+tag, field.Type)...)
		}
	}
	return fields
}

func TestPublicTypesHaveTheFieldsThatTheDaemonSends(t *testing.T) {
	for _, pair := range [][2]any{
		{loftlock.ClusterStatus{}, wire.ClusterStatus{}},
		{loftlock.LockDump{}, wire.LockDump{}},
		{loftlock.MembershipEvent{}, wire.MembershipEvent{}},
	} {
		for index, value := range pair {
			other := pair[1-index]
			otherFields := listJSONFields("", reflect.TypeOf(other))
			for _, field := range listJSONFields("", reflect.TypeOf(value)) {
				if !slices.Contains(otherFields, field) {
					t.Errorf("%T lacks the field %s of %T", other, field, value)
				}
			}
		}
	}
}

func TestPublicConstantsMatchTheProtocol(t *testing.T) {
	for name, values := range map[string][2]int{
		"MaxNameLength":      {loftlock.MaxNameLength, resource.MaxNameLength},
		"MaxLockspaceLength": {loftlock.MaxLockspaceLength, resource.MaxLockspaceLength},
		"PathRemote":         {int(loftlock.PathRemote), int(wire.PathRemote)},
		"PathFirstUse":       {int(loftlock.PathFirstUse), int(wire.PathFirstUse)},
		"PathQueued":         {int(loftlock.PathQueued), int(wire.PathQueued)},
		"PathForwarded":      {int(loftlock.PathForwarded), int(wire.PathForwarded)},
	} {
		if values[0] != values[1] {
			t.Errorf("%s = %d, expected %d", name, values[0], values[1])
		}
	}
}
