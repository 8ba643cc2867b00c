// A gateway that keeps no state, and has each reading stored once however often its van sends it. See docs/gateway.md.
//
//	go run ./gateway BROKERS TOPIC
//
// Each line of input stands for a van's message: `VAN NUMBER:AFTER VALUE`. AFTER is the van's previous reading that has had no
// answer, or `none`. A van that leaves out `:AFTER` must skip no number.
// Each line of output is the answer to one: `saved VAN NUMBER`, or `failed VAN NUMBER REASON`.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	mostAtOnce = 5000
	// A value may have 1 MiB.
	longestLine = 2 << 20
)

type reading struct{ van, number, after, value string }

func (r reading) record() *kgo.Record {
	headers := []kgo.RecordHeader{{Key: "key_seq", Value: []byte(r.number)}}
	if r.after != "" {
		headers = append(headers, kgo.RecordHeader{Key: "key_seq_after", Value: []byte(r.after)})
	}
	return &kgo.Record{Key: []byte(r.van), Value: []byte(r.value), Headers: headers}
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: gateway BROKERS TOPIC")
	}
	client, err := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Args[1], ",")...), kgo.DefaultProduceTopic(os.Args[2]))
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	arrived := make(chan reading, mostAtOnce)
	var inputErr error
	go func() {
		defer close(arrived)
		inputErr = listen(arrived)
	}()
	for first := range arrived {
		readings := []reading{first}
		for range len(arrived) {
			readings = append(readings, <-arrived)
		}
		save(client, readings)
	}
	if inputErr != nil {
		log.Fatal("cannot read the next line: ", inputErr)
	}
}

func listen(arrived chan<- reading) error {
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, longestLine)
	for lines.Scan() {
		if fields := strings.SplitN(lines.Text(), " ", 3); len(fields) == 3 {
			number, after, _ := strings.Cut(fields[1], ":")
			arrived <- reading{fields[0], number, after, fields[2]}
		} else {
			log.Printf("not VAN NUMBER:AFTER VALUE: %q", lines.Text())
		}
	}
	return lines.Err()
}

// save sends the readings together, and answers each.
func save(client *kgo.Client, readings []reading) {
	records := make([]*kgo.Record, len(readings))
	for i, r := range readings {
		records[i] = r.record()
	}
	failures := map[*kgo.Record]error{}
	for _, result := range client.ProduceSync(context.Background(), records...) {
		failures[result.Record] = result.Err
	}
	for i, r := range readings {
		err := failures[records[i]]
		if err != nil {
			// A reading that comes too early fails its whole batch. Sent alone and in order, the other vans' readings are saved.
			err = client.ProduceSync(context.Background(), r.record()).FirstErr()
		}
		if err == nil {
			fmt.Println("saved", r.van, r.number)
		} else {
			fmt.Println("failed", r.van, r.number, err)
		}
	}
}
