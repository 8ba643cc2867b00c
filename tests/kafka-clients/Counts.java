import java.util.Properties;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;

/**
 * Counts SERVERS TOPIC FOLDER counts records by the last character of their key, until its input ends. That takes a
 * repartition topic, and a changelog from which a run with a new folder restores the counts.
 */
public class Counts {
    public static void main(String[] args) throws Exception {
        var settings = new Properties();
        settings.put("bootstrap.servers", args[0]);
        settings.put("application.id", "counts");
        settings.put("state.dir", args[2]);
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        // Counts come out only at a commit, which by default is every 30 seconds.
        settings.put("commit.interval.ms", 500);
        var builder = new StreamsBuilder();
        builder.<String, String>stream(args[1])
                .groupBy((key, value) -> key.substring(key.length() - 1))
                .count()
                .toStream()
                .foreach((key, count) -> System.out.println(key + " " + count));
        var streams = new KafkaStreams(builder.build(), settings);
        streams.start();
        System.in.readAllBytes();
        streams.close(CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP));
    }
}
