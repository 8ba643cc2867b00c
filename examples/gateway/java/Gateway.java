import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A gateway that keeps no state, and has each reading stored once however often its van sends it. See docs/gateway.md.
 *
 * <pre>java -cp 'KAFKA_JARS/*' Gateway.java BROKERS TOPIC</pre>
 *
 * Each line of input stands for a van's message: {@code VAN NUMBER:AFTER VALUE}. AFTER is the van's previous reading that has had
 * no answer, or {@code none}. A van that leaves out {@code :AFTER} must skip no number.
 * Each line of output is the answer to one: {@code saved VAN NUMBER}, or {@code failed VAN NUMBER REASON}.
 */
public class Gateway {
    static final int MOST_AT_ONCE = 5000;

    record Reading(String van, String number, String after, String value) {
        ProducerRecord<String, String> toRecord(String topic) {
            var record = new ProducerRecord<>(topic, van, value);
            record.headers().add("key_seq", number.getBytes(UTF_8));
            if (after != null) record.headers().add("key_seq_after", after.getBytes(UTF_8));
            return record;
        }
    }

    public static void main(String[] args) throws Exception {
        if (args.length != 2) throw new IllegalArgumentException("usage: Gateway BROKERS TOPIC");
        // It waits out any outage. If it gave up the first reading of a van that names no predecessors, the second would pass it.
        Map<String, Object> settings =
                Map.of("bootstrap.servers", args[0], "max.block.ms", Integer.MAX_VALUE, "delivery.timeout.ms", Integer.MAX_VALUE);
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            var readings = new ArrayList<Reading>();
            for (String line; (line = input.readLine()) != null; ) {
                var fields = line.split(" ", 3);
                if (fields.length == 3) {
                    var numbers = fields[1].split(":", 2);
                    readings.add(new Reading(fields[0], numbers[0], numbers.length == 2 ? numbers[1] : null, fields[2]));
                } else {
                    System.err.println("not VAN NUMBER:AFTER VALUE: " + line);
                }
                if (readings.size() == MOST_AT_ONCE || !input.ready()) {
                    save(producer, args[1], readings);
                    readings.clear();
                }
            }
            save(producer, args[1], readings);
        }
    }

    /** Sends the readings together, and answers each. */
    static void save(KafkaProducer<String, String> producer, String topic, List<Reading> readings) throws InterruptedException {
        var sends = readings.stream().map(reading -> producer.send(reading.toRecord(topic))).toList().iterator();
        for (var reading : readings) {
            var failure = failureOf(sends.next());
            if (failure != null) {
                // A reading that comes too early fails its whole batch. Sent alone and in order, the other vans' readings are saved.
                failure = failureOf(producer.send(reading.toRecord(topic)));
            }
            var name = reading.van() + " " + reading.number();
            System.out.println(failure == null ? "saved " + name : "failed " + name + " " + failure.getMessage());
        }
    }

    static Throwable failureOf(Future<?> send) throws InterruptedException {
        try {
            send.get();
            return null;
        } catch (ExecutionException failure) {
            return failure.getCause();
        }
    }
}
