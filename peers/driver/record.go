package main

import (
	"encoding/binary"
	"math/rand/v2"
)

const (
	keysPerClient = 2000
	keyBytes      = 12
	valueBytes    = 200
	recordBytes   = keyBytes + valueBytes
)

var (
	keySeqs []uint32
	noise   = make([]byte, 16<<20)
)

// newRecord makes the next record of one of the client's keys. A value holds the intended time of sending (8 bytes),
// the key's number (4), the record's number within its key (4), its step (1), and then noise.
func newRecord(client, stepID int, intendedNs int64) (key, value []byte) {
	number := client*keysPerClient + rand.IntN(keysPerClient)
	keySeqs[number]++
	record := make([]byte, recordBytes)
	key, value = record[:keyBytes], record[keyBytes:]

	prefix := copy(key, "van")
	for i, rest := keyBytes-1, number; i >= prefix; i, rest = i-1, rest/10 {
		key[i] = byte('0' + rest%10)
	}
	copy(value, noise[rand.IntN(len(noise)-valueBytes):])
	binary.LittleEndian.PutUint64(value, uint64(intendedNs))
	binary.LittleEndian.PutUint32(value[8:], uint32(number))
	binary.LittleEndian.PutUint32(value[12:], keySeqs[number])
	value[16] = byte(stepID)
	return key, value
}

func intendedNsOf(value []byte) int64 { return int64(binary.LittleEndian.Uint64(value)) }
func keySeqOf(value []byte) uint32    { return binary.LittleEndian.Uint32(value[12:]) }
func stepOf(value []byte) int         { return int(value[16]) }
