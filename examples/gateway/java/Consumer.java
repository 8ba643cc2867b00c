import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A member of a group that prints each reading as {@code VAN NUMBER VALUE}. See docs/gateway.md.
 *
 * <pre>java -cp 'KAFKA_JARS/*' Consumer.java BROKERS TOPIC GROUP</pre>
 */
public class Consumer {
    public static void main(String[] args) {
        if (args.length != 3) throw new IllegalArgumentException("usage: Consumer BROKERS TOPIC GROUP");
        Map<String, Object> settings = Map.of("bootstrap.servers", args[0], "group.id", args[2], "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(args[1]));
            while (true) {
                // A poll commits only what earlier polls have given.
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    var header = record.headers().lastHeader("key_seq");
                    var number = header == null ? "-" : new String(header.value(), UTF_8);
                    // After a crash, what was not committed comes again. To count a reading once, store its number with the
                    // van's total, and skip any that is not higher.
                    System.out.println(record.key() + " " + number + " " + record.value());
                }
            }
        }
    }
}
