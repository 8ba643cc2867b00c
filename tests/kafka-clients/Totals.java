import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;

/**
 * Totals SERVERS SOURCE TARGET FOLDER writes each key's running count with exactly_once_v2, after every record. That takes a
 * repartition topic, and a changelog from which a run with a new folder restores the counts.
 */
public class Totals {
    public static void main(String[] args) throws Exception {
        var settings = new Properties();
        settings.put("bootstrap.servers", args[0]);
        settings.put("application.id", args[2]);
        settings.put("state.dir", args[3]);
        settings.put("processing.guarantee", "exactly_once_v2");
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        settings.put("statestore.cache.max.bytes", 0);
        settings.put("session.timeout.ms", 6000);
        settings.put("heartbeat.interval.ms", 1000);

        var builder = new StreamsBuilder();
        builder.<String, String>stream(args[1])
                .groupBy((key, value) -> key)
                .count()
                .toStream()
                .mapValues(count -> Long.toString(count - 1))
                .to(args[2]);
        var streams = new KafkaStreams(builder.build(), settings);
        streams.setUncaughtExceptionHandler(error -> StreamThreadExceptionResponse.REPLACE_THREAD);
        streams.start();
        System.in.readAllBytes();
    }
}
