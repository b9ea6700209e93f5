package loftlock

import (
	"reflect"
	"testing"

	"github.com/lofthouse-pictures/loftlock/internal/client/session"
)

// haveSameLayout compares the memory layouts of two types, and the names of their fields.
func haveSameLayout(first, second reflect.Type) bool {
	switch {
	case first == second:
		return true
	case first.Kind() != second.Kind() || first.Size() != second.Size():
		return false
	case first.Kind() == reflect.Pointer || first.Kind() == reflect.Array:
		return haveSameLayout(first.Elem(), second.Elem())
	case first.Kind() != reflect.Struct || first.NumField() != second.NumField():
		return first.Kind() == reflect.Uint8
	}
	for index := range first.NumField() {
		left, right := first.Field(index), second.Field(index)
		if left.Name != right.Name || left.Offset != right.Offset || !haveSameLayout(left.Type, right.Type) {
			return false
		}
	}
	return true
}

func TestCallbackParametersHaveTheLayoutOfTheSession(t *testing.T) {
	for _, pair := range [][2]any{
		{Result{}, session.Result{}}, {QueuePosition{}, session.QueuePosition{}}, {&Lock{}, &session.Lock{}}, {EX, session.EX},
	} {
		if !haveSameLayout(reflect.TypeOf(pair[0]), reflect.TypeOf(pair[1])) {
			t.Errorf("%T and %T have different layouts, so castCallback is unsafe", pair[0], pair[1])
		}
	}
}
