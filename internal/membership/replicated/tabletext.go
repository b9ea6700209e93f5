package replicated

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
)

// The tables of shards are part of each write of a voter and of each message with a state, and their rows repeat with a
// short period. So the text of a table is tablePrefix and the Base64 form of a sequence of varints. Each item is either:
//
//   - zero and one row, each of whose fields is the signed difference from the same field of the row before; or
//   - a distance and a row count, which repeat the rows that start that far back. The count may exceed the distance.
//
// Stored format 5 has no prefix, and only rows without the zero.
const tablePrefix = "*"

// row has the fields of one element of a table, followed by zeros.
type row [7]uint32

// tableCodec converts a table with elements of type T.
type tableCodec[T comparable] struct {
	// limits has the largest value of each field.
	limits  []uint32
	toRow   func(T) row
	fromRow func(row) T
}

func (c *tableCodec[T]) getLastRow(table []T) row {
	if len(table) == 0 {
		return row{}
	}
	return c.toRow(table[len(table)-1])
}

func (c *tableCodec[T]) encodeTable(table []T) []byte {
	var data []byte
	lastIndexes := map[T]int{}
	for index, rowCount := 0, 1; index < len(table); index, rowCount = index+rowCount, 1 {
		start, isRepeated := lastIndexes[table[index]]
		if lastIndexes[table[index]] = index; isRepeated {
			for index+rowCount < len(table) && table[start+rowCount] == table[index+rowCount] {
				rowCount++
			}
			data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(index-start)), uint64(rowCount))
			continue
		}
		data = append(data, 0)
		previous, current := c.getLastRow(table[:index]), c.toRow(table[index])
		for column := range c.limits {
			data = binary.AppendVarint(data, int64(current[column])-int64(previous[column]))
		}
	}
	return base64.StdEncoding.AppendEncode([]byte(tablePrefix), data)
}

func (c *tableCodec[T]) decodeTable(text []byte) (table []T, err error) {
	encoded, hasRepetitions := bytes.CutPrefix(text, []byte(tablePrefix))
	data, err := base64.StdEncoding.AppendDecode(nil, encoded)
	for err == nil && len(data) > 0 {
		switch {
		case len(table) == maxShardCount:
			err = fmt.Errorf("it has over %d rows", maxShardCount)
		case !hasRepetitions:
			table, data, err = c.decodeRow(table, data)
		case data[0] == 0:
			table, data, err = c.decodeRow(table, data[1:])
		default:
			table, data, err = decodeRepetition(table, data)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("table of %d characters is malformed: %w", len(text), err)
	}
	return table, nil
}

// decodeRow appends the row at the start of data to table, and also returns the rest of data.
func (c *tableCodec[T]) decodeRow(table []T, data []byte) ([]T, []byte, error) {
	fields := c.getLastRow(table)
	for column, limit := range c.limits {
		difference, length := binary.Varint(data)
		value := int64(fields[column]) + difference
		if length <= 0 || value < 0 || value > int64(limit) {
			return nil, nil, fmt.Errorf("field %d of row %d is missing or outside 0 to %d", column, len(table), limit)
		}
		fields[column], data = uint32(value), data[length:]
	}
	return append(table, c.fromRow(fields)), data, nil
}

// decodeRepetition is decodeRow for a repetition.
func decodeRepetition[T any](table []T, data []byte) ([]T, []byte, error) {
	distance, distanceLength := binary.Uvarint(data)
	rowCount, countLength := binary.Uvarint(data[max(distanceLength, 0):])
	if distance == 0 || distance > uint64(len(table)) || countLength <= 0 || rowCount > uint64(maxShardCount-len(table)) {
		return nil, nil, fmt.Errorf("row %d starts an invalid repetition of %d rows at distance %d", len(table), rowCount, distance)
	}
	for start, end := len(table)-int(distance), len(table)+int(rowCount); len(table) < end; {
		table = append(table, table[start:min(len(table), start+end-len(table))]...)
	}
	return table, data[distanceLength+countLength:], nil
}
