import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.hadoop.HadoopTables;

/** Prints the van and the number of each row that a table has committed, if the table exists. */
public class Rows {
    public static void main(String[] words) throws Exception {
        var tables = new HadoopTables();
        if (tables.exists(words[0])) {
            try (var rows = IcebergGenerics.read(tables.load(words[0])).build()) {
                rows.forEach(row -> System.out.println(row.getField("van") + " " + row.getField("seq")));
            }
        }
        System.exit(0);
    }
}
