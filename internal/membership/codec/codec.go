// Package codec encodes the messages and the stored state of membership as JSON.
package codec

import (
	"bytes"
	"encoding/json"
	"fmt"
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
