package main

import (
	"bytes"
	"fmt"
	"math"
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
	// Of each key's last record that was sent, and of its last numbered one that was saved.
	keySeqs      []uint32
	keySeqsSaved []atomic.Uint32
	noise        = make([]byte, 16<<20)
)

// fillWithReadings puts a reading in each value's worth of values, behind the 17 bytes that newRecord overwrites.
func fillWithReadings(values []byte) {
	const format = `%17s{"ts":%d,"lat":%.6f,"lon":%.6f,"alt":%.1f,"hdg":%.1f,"kmh":%.1f,"acc":%.1f,` +
		`"rpm":%d,"load":%.1f,"throttle":%d,"maf":%.2f,"map":%d,"iat":%d}%40s`
	upTo := func(most float64) float64 { return most * rand.Float64() }
	for value := range slices.Chunk(values, valueBytes) {
		copy(value, fmt.Sprintf(format, "", epoch.UnixMilli()+rand.Int64N(2000), 36+upTo(24), upTo(39)-9, upTo(1600), upTo(360),
			upTo(128), upTo(24), 640+rand.IntN(2860), upTo(91), rand.IntN(88), upTo(46), rand.IntN(180), rand.IntN(60), ""))
	}
}

// newRecord makes the next record of one of the client's keys. A value's head has the intended time of sending,
// the key's number, the record's number within its key, and its step.
func newRecord(client, stepID int, intendedNs int64) (key, value []byte) {
	number := client*keysPerClient + drawKey()
	keySeqs[number]++
	return spellRecord(make([]byte, 0, longestRecord()), uint32(number), keySeqs[number], stepID, intendedNs)
}

func drawKey() int {
	if *zipf == 0 {
		return rand.IntN(keysPerClient)
	}
	return int(keysPerClient * math.Pow(rand.Float64(), 1/(1-*zipf)))
}

func longestRecord() int { return recordBytes - headBytes + len(blankHead()) }

// spellRecord writes a key and its value into room.
func spellRecord(room []byte, number, keySeq uint32, stepID int, intendedNs int64) (key, value []byte) {
	key = room[:keyBytes]
	value = append(append(key, blankHead()...), bodyOf(number, keySeq, stepID, intendedNs)...)[keyBytes:]
	putDigits(key[copy(key, "van"):], uint64(number))
	intendedNsField.put(value, uint64(intendedNs))
	numberField.put(value, uint64(number))
	keySeqField.put(value, uint64(keySeq))
	stepField.put(value, uint64(stepID))
	return key, value
}

func blankHead() string {
	if *numbered {
		return textHead
	}
	return textHead[:headBytes]
}

// bodyOf gives what follows a value's head. It follows from all of the head, so that its reader can check both.
func bodyOf(number, keySeq uint32, stepID int, intendedNs int64) []byte {
	start := int(rand.NewPCG(uint64(number)<<32|uint64(keySeq), uint64(intendedNs)<<8|uint64(stepID)).Uint64() % uint64(len(noise)-valueBytes))
	if *readings {
		start -= start % valueBytes
	}
	body := noise[start+headBytes : start+valueBytes]
	if *numbered {
		return body[1 : bytes.IndexByte(body, '}')+1]
	}
	return body
}

// A ledger has the number of each key's last record that one group has read.
type ledger []atomic.Uint32

func newLedger() ledger { return make(ledger, len(keySeqs)) }

// check says what is wrong with a record that has been read, unless it is whole and its key's next.
func (l ledger) check(key, value []byte) error {
	if len(value) < len(textHead) || int(numberOf(value)) >= len(l) || steps[stepOf(value)].Load() == nil {
		return fmt.Errorf("nobody sent %q to %q", value, key)
	}
	var room [recordBytes + len(textHead)]byte
	number, keySeq := numberOf(value), keySeqOf(value)
	sentKey, sentValue := spellRecord(room[:0], number, keySeq, stepOf(value), intendedNsOf(value))
	if !bytes.Equal(key, sentKey) || !bytes.Equal(value, sentValue) {
		return fmt.Errorf("nobody sent %q to %q", value, key)
	}
	if last := l[number].Swap(keySeq); keySeq != last+1 {
		return fmt.Errorf("%s has record %d after %d", key, keySeq, last)
	}
	return nil
}

// A field is a number in a value's head. In a numbered reading it is in decimal digits, behind a 1 that keeps its width.
type field struct{ at, bytes, textAt, digits int }

const textHead = `{"at":10000000000000,"van":10000000,"n":10000000,"step":1000,`

var (
	intendedNsField = field{0, 8, 7, 13}
	numberField     = field{8, 4, 28, 7}
	keySeqField     = field{12, 4, 41, 7}
	stepField       = field{16, 1, 57, 3}
)

func (f field) put(value []byte, number uint64) {
	if *numbered {
		putDigits(value[f.textAt:][:f.digits], number)
		return
	}
	for i := range f.bytes {
		value[f.at+i] = byte(number >> (8 * i))
	}
}

func (f field) of(value []byte) (number uint64) {
	if *numbered {
		for _, digit := range value[f.textAt:][:f.digits] {
			number = 10*number + uint64(digit-'0')
		}
		return number
	}
	for i := range f.bytes {
		number |= uint64(value[f.at+i]) << (8 * i)
	}
	return number
}

func putDigits(digits []byte, number uint64) {
	for i := len(digits) - 1; i >= 0; i, number = i-1, number/10 {
		digits[i] = byte('0' + number%10)
	}
}

func intendedNsOf(value []byte) int64 { return int64(intendedNsField.of(value)) }
func numberOf(value []byte) uint32    { return uint32(numberField.of(value)) }
func keySeqOf(value []byte) uint32    { return uint32(keySeqField.of(value)) }
func stepOf(value []byte) int         { return int(uint8(stepField.of(value))) }
