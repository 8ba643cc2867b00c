package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

const (
	keysPerClient = 2000
	keyBytes      = 12
	valueBytes    = 200
	headBytes     = 17
	recordBytes   = keyBytes + valueBytes
)

var (
	// Of each key's last record that was sent, and that was read.
	keySeqs     []uint32
	keySeqsRead []atomic.Uint32
	noise       = make([]byte, 16<<20)
)

// fillWithReadings puts a reading in each value's worth of values, behind the 17 bytes that newRecord overwrites.
func fillWithReadings(values []byte) {
	const format = `%17s{"ts":%d,"lat":%.6f,"lon":%.6f,"alt":%.1f,"hdg":%.1f,"kmh":%.1f,"acc":%.1f,` +
		`"rpm":%d,"load":%.1f,"throttle":%d,"maf":%.2f,"map":%d,"iat":%d}%40s`
	upTo := func(most float64) float64 { return most * rand.Float64() }
	for value := range slices.Chunk(values, valueBytes) {
		copy(value, fmt.Sprintf(format, "", epoch.UnixMilli()+rand.Int64N(2000), 36+upTo(24), upTo(39)-9, upTo(1600), upTo(360),
			upTo(128), upTo(24), 640+rand.IntN(2860), upTo(91), rand.IntN(88), upTo(46), rand.IntN(180), rand.IntN(60)))
	}
}

// newRecord makes the next record of one of the client's keys. A value holds the intended time of sending (8 bytes),
// the key's number (4), the record's number within its key (4), its step (1), and then noise.
func newRecord(client, stepID int, intendedNs int64) (key, value []byte) {
	number := client*keysPerClient + rand.IntN(keysPerClient)
	keySeqs[number]++
	record := make([]byte, recordBytes)
	key, value = record[:keyBytes], record[keyBytes:]

	spellKey(key, uint32(number))
	copy(value, noiseOf(uint32(number), keySeqs[number]))
	binary.LittleEndian.PutUint64(value, uint64(intendedNs))
	binary.LittleEndian.PutUint32(value[8:], uint32(number))
	binary.LittleEndian.PutUint32(value[12:], keySeqs[number])
	value[16] = byte(stepID)
	return key, value
}

func spellKey(key []byte, number uint32) {
	prefix := copy(key, "van")
	for i, rest := keyBytes-1, number; i >= prefix; i, rest = i-1, rest/10 {
		key[i] = byte('0' + rest%10)
	}
}

// noiseOf gives the same for the same record, so that its reader can check it.
func noiseOf(number, keySeq uint32) []byte {
	start := int(rand.NewPCG(uint64(number), uint64(keySeq)).Uint64() % uint64(len(noise)-valueBytes))
	if *readings {
		start -= start % valueBytes
	}
	return noise[start : start+valueBytes]
}

// checkRecord says what is wrong with a record that has been read, unless it is whole and its key's next.
func checkRecord(key, value []byte) error {
	if len(value) != valueBytes || int(numberOf(value)) >= len(keySeqsRead) || steps[stepOf(value)].Load() == nil {
		return fmt.Errorf("nobody sent %q to %q", value, key)
	}
	var sentKey [keyBytes]byte
	number, keySeq := numberOf(value), keySeqOf(value)
	spellKey(sentKey[:], number)
	if !bytes.Equal(key, sentKey[:]) || !bytes.Equal(value[headBytes:], noiseOf(number, keySeq)[headBytes:]) {
		return fmt.Errorf("nobody sent %q to %q", value, key)
	}
	if last := keySeqsRead[number].Swap(keySeq); keySeq != last+1 {
		return fmt.Errorf("%s has record %d after %d", key, keySeq, last)
	}
	return nil
}

func intendedNsOf(value []byte) int64 { return int64(binary.LittleEndian.Uint64(value)) }
func numberOf(value []byte) uint32    { return binary.LittleEndian.Uint32(value[8:]) }
func keySeqOf(value []byte) uint32    { return binary.LittleEndian.Uint32(value[12:]) }
func stepOf(value []byte) int         { return int(value[16]) }
