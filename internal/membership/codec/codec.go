// Package codec encodes the messages and the stored state of membership as JSON, and the most frequent messages as CBOR.
package codec

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// DecodeJSON decodes and validates a T.
func DecodeJSON[T any, P interface {
	*T
	Validate() error
}](data []byte) (*T, error) {
	value := new(T)
	if err := json.Unmarshal(data, value); err != nil {
		return nil, err
	}
	if err := P(value).Validate(); err != nil {
		return nil, err
	}
	return value, nil
}

// AppendJSON encodes one of membership's types, none of which can fail to encode.
func AppendJSON(buffer []byte, value any) []byte {
	output := bytes.NewBuffer(buffer)
	if err := json.NewEncoder(output).Encode(value); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return bytes.TrimSuffix(output.Bytes(), []byte("\n"))
}

// EncodeJSON is AppendJSON with a new buffer.
func EncodeJSON(value any) []byte { return AppendJSON(nil, value) }

// IsCBORMap reports whether data starts with the head of a CBOR map, which no JSON text does.
func IsCBORMap(data []byte) bool {
	const majorTypeShift, mapType = 5, 5
	return len(data) > 0 && data[0]>>majorTypeShift == mapType
}

// AppendCBOR is AppendJSON for CBOR. The fields have the same names.
func AppendCBOR(buffer []byte, value any) []byte {
	output := bytes.NewBuffer(buffer)
	if err := cbor.MarshalToBuffer(value, output); err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return output.Bytes()
}

// DecodeCBOR decodes and validates the T at the start of data, and returns the bytes after it.
func DecodeCBOR[T any, P interface {
	*T
	Validate() error
}](data []byte) (value *T, rest []byte, err error) {
	value = new(T)
	if rest, err = cbor.UnmarshalFirst(data, value); err == nil {
		err = P(value).Validate()
	}
	if err != nil {
		return nil, nil, err
	}
	return value, rest, nil
}
