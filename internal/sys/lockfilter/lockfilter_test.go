package lockfilter

import (
	"bytes"
	"encoding/binary"
	"strings"
	"testing"

	"github.com/cilium/ebpf/btf"
)

// No test here attaches a program, which would affect the whole machine. test/guest/local-locks.sh does that.

func buildTypes(t *testing.T, deviceFieldName string) *btf.Spec {
	t.Helper()
	word := &btf.Int{Name: "long", Size: 8}
	newStruct := func(name string, fieldNames ...string) btf.Type {
		structure := &btf.Struct{Name: name, Size: uint32(8 * len(fieldNames))}
		for index, fieldName := range fieldNames {
			structure.Members = append(structure.Members, btf.Member{Name: fieldName, Type: word, Offset: btf.Bits(64 * index)})
		}
		return structure
	}
	builder, err := btf.NewBuilder([]btf.Type{
		newStruct("file", "f_mode", "f_inode"), newStruct("inode", "i_mode", "i_uid", "i_sb"),
		newStruct("super_block", "s_list", "s_flags", "s_magic", deviceFieldName),
	}, nil)
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := builder.Marshal(nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	types, err := btf.LoadSpecFromReader(bytes.NewReader(encoded))
	if err != nil {
		t.Fatal(err)
	}
	return types
}

func TestProgramsUseTheKernelsOffsets(t *testing.T) {
	offsets, err := findOffsets(buildTypes(t, "s_dev"))
	if expected := (fieldOffsets{8, 0, 16, 24}); offsets != expected || err != nil {
		t.Fatalf("the offsets are %+v, with error %v: expected %+v", offsets, err, expected)
	}
	for hook, instructions := range buildPrograms(offsets, 1) {
		if err := instructions.Marshal(new(bytes.Buffer), binary.LittleEndian); err != nil {
			t.Errorf("the program of %s: %v", hook, err)
		}
	}
}

func TestMissingFieldIsNamed(t *testing.T) {
	if _, err := findOffsets(buildTypes(t, "s_device")); err == nil || !strings.Contains(err.Error(), "super_block has no field s_dev") {
		t.Errorf("the error is %v: expected the name of the missing field", err)
	}
}
